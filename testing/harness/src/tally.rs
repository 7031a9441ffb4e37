//! What a run did, so that one that passed can show that it tried.

use std::collections::BTreeMap;
use std::fmt;

use parking_lot::Mutex;

#[derive(Default)]
pub struct Tally(Mutex<BTreeMap<&'static str, BTreeMap<String, usize>>>);

impl Tally {
    pub fn add(&self, heading: &'static str, what: &str) {
        *self.0.lock().entry(heading).or_default().entry(what.into()).or_default() += 1;
    }

    pub fn get(&self, heading: &str, what: &str) -> usize {
        self.0.lock().get(heading).and_then(|counts| counts.get(what).copied()).unwrap_or(0)
    }

    pub fn total(&self, heading: &str) -> usize {
        self.0.lock().get(heading).map_or(0, |counts| counts.values().sum())
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (heading, counts) in &*self.0.lock() {
            let each: Vec<_> = counts.iter().map(|(what, count)| format!("{what} {count}")).collect();
            writeln!(f, "{} {heading}: {}", counts.values().sum::<usize>(), each.join(", "))?;
        }
        Ok(())
    }
}
