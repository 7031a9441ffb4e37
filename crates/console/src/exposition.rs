//! Prometheus's text format. The figures are kept elsewhere, so there is no registry, only a writer.

use std::fmt::Display;

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

#[derive(Default)]
pub struct Exposition {
    pub text: String,
    family: String,
}

impl Exposition {
    pub fn counter(&mut self, name: &str, help: &str) -> &mut Self {
        self.begin(name, "counter", help)
    }

    pub fn gauge(&mut self, name: &str, help: &str) -> &mut Self {
        self.begin(name, "gauge", help)
    }

    /// Takes the count of each bucket alone, with its upper bound. The last bound is infinite.
    pub fn histogram(&mut self, name: &str, help: &str, buckets: impl Iterator<Item = (f64, u64)>, sum: f64) {
        self.begin(name, "histogram", help);
        let mut total = 0;
        for (bound, count) in buckets {
            total += count;
            let bound = if bound.is_finite() { bound.to_string() } else { "+Inf".into() };
            self.line("_bucket", &[("le", &bound)], total);
        }
        self.line("_sum", &[], sum);
        self.line("_count", &[], total);
    }

    pub fn value(&mut self, value: impl Display) {
        self.line("", &[], value);
    }

    pub fn labelled(&mut self, labels: &[(&str, &str)], value: impl Display) {
        self.line("", labels, value);
    }

    pub fn by(&mut self, label: &str, values: impl IntoIterator<Item = (impl AsRef<str>, impl Display)>) {
        values.into_iter().for_each(|(name, value)| self.labelled(&[(label, name.as_ref())], value));
    }

    fn begin(&mut self, name: &str, kind: &str, help: &str) -> &mut Self {
        self.family = name.into();
        self.text += &format!("# HELP {name} {help}\n# TYPE {name} {kind}\n");
        self
    }

    fn line(&mut self, suffix: &str, labels: &[(&str, &str)], value: impl Display) {
        let escaped = |text: &str| text.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n");
        let labels: Vec<_> =
            labels.iter().map(|(name, text)| format!("{name}=\"{}\"", escaped(text))).collect();
        let labels = if labels.is_empty() { String::new() } else { format!("{{{}}}", labels.join(",")) };
        self.text += &format!("{}{suffix}{labels} {value}\n", self.family);
    }
}
