//! Prometheus's text format. The figures are kept elsewhere, so there is no registry, only a writer.

use std::fmt::Display;

use tessera_node::{Histogram, LATENCY_BOUNDS_US};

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

    pub fn histogram(&mut self, name: &str, help: &str) -> &mut Self {
        self.begin(name, "histogram", help)
    }

    /// Of the bounds in [`LATENCY_BOUNDS_US`], it shows those whose index is chosen.
    pub fn buckets(&mut self, labels: &[(&str, &str)], histogram: &Histogram, is_shown: fn(usize) -> bool) {
        let mut total = 0;
        for (index, count) in histogram.counts().enumerate() {
            total += count;
            let bound = match LATENCY_BOUNDS_US.get(index) {
                Some(&bound) if is_shown(index) => (f64::from(bound) / 1e6).to_string(),
                Some(_) => continue,
                None => "+Inf".into(),
            };
            self.line("_bucket", &[labels, &[("le", &bound)]].concat(), total);
        }
        self.line("_sum", labels, histogram.sum().as_secs_f64());
        self.line("_count", labels, total);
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
