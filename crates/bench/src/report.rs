//! The figures of a run, by name and in order, for people or as JSON.

use std::fmt;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::latency::{Wait, Waits};
use crate::tally::Tally;

/// A figure that has nothing to go on is `null`. A wait that was given up is `"endless"`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub figures: Map<String, Value>,
    /// The cluster gave a wrong answer, or the audit found damage.
    pub wrong: bool,
}

impl Report {
    pub(crate) fn set(&mut self, name: &str, value: impl Into<Value>) {
        self.figures.insert(name.into(), value.into());
    }

    pub(crate) fn ratio(&mut self, name: &str, part: u64, whole: f64, decimals: i32) {
        let scale = 10_f64.powi(decimals);
        self.set(name, (whole > 0.0).then(|| (part as f64 / whole * scale).round() / scale));
    }

    pub(crate) fn wait(&mut self, name: &str, wait: Option<Wait>) {
        match wait {
            Some(Wait::Took(time)) => self.set(name, time.as_micros() as f64 / 1e3),
            Some(Wait::Endless) => self.set(name, "endless"),
            None => self.set(name, Value::Null),
        }
    }

    pub(crate) fn quantiles(&mut self, waits: &Waits) {
        for (name, quantile) in [("p50_ms", 0.5), ("p99_ms", 0.99), ("p999_ms", 0.999), ("max_ms", 1.0)] {
            self.wait(name, waits.quantile(quantile));
        }
    }

    /// What went less than smoothly, in the cluster or in the generator.
    pub(crate) fn troubles(&mut self, tally: &Tally) {
        self.wait("send_lag_p99_ms", tally.lags.quantile(0.99));
        self.wait("send_lag_max_ms", tally.lags.quantile(1.0));
        self.set("resends", tally.resends);
        self.set("aborts", tally.aborts);
        self.set("overload_refusals", tally.overloads);
        self.set("errors", tally.errors);
        if let Some(error) = &tally.first_error {
            self.set("first_error", error.as_str());
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let width = self.figures.keys().map(String::len).max().unwrap_or(0);
        for (name, value) in &self.figures {
            let lines = if let Value::Array(lines) = value { lines } else { std::slice::from_ref(value) };
            for line in lines.iter().filter(|line| !line.is_null()) {
                let text = line.as_str().map_or_else(|| line.to_string(), String::from);
                writeln!(f, "{:width$}  {text}", name.replace('_', " "))?;
            }
        }
        Ok(())
    }
}
