//! What the survivors have applied of the lost keys, and which of their logs can be believed.

use std::collections::BTreeMap;

use tessera_model::{AttemptId, Cell, Row, Span, Version};
use tessera_protocol::loss::LogPage;

pub(crate) type Writes = BTreeMap<Version, BTreeMap<Cell, Logged>>;

/// Each has every earlier write to a key that it has written, but for tallies.
#[derive(Default)]
pub struct Logs(Vec<Log>);

/// One node's.
struct Log {
    writes: Writes,
    unbroken: Vec<Span>,
}

pub(crate) enum Logged {
    Row(Option<Row>),
    /// A replica's sum depends on which other tallies it had.
    Delta(i64),
}

impl Logs {
    /// Give it all pages of one node's log, and the keys of which that node doubts its rows. Returns false, and takes nothing, if
    /// the node has yet to ship some, or its log has lost writes between two pages.
    pub fn add(&mut self, pages: &[LogPage], doubted: &[Span]) -> bool {
        if pages.iter().any(|page| page.will_ship(doubted) || page.unbroken != pages[0].unbroken) {
            return false;
        }
        let trusted = |span: &&Span| !doubted.iter().any(|other| other.overlaps(span));
        let unbroken =
            Vec::from_iter(pages.iter().take(1).flat_map(|page| &page.unbroken).filter(trusted).cloned());
        let mut writes = Writes::new();
        for (version, write) in pages.iter().flat_map(|page| &page.writes).flat_map(|it| it.by_transaction())
        {
            if unbroken.iter().any(|span| span.contains(write.cell.key())) {
                let logged = write.delta.map_or_else(|| Logged::Row(write.row()), Logged::Delta);
                writes.entry(version).or_default().insert(write.cell.to_cell(), logged);
            }
        }
        self.0.push(Log { writes, unbroken });
        true
    }

    /// The writes of the logs that count, and the keys that those vouch for.
    ///
    /// A log that has a transaction which the plan has `ended` without effect is of a node whose word the hearing did not
    /// take, and that stays so. Of two logs that differ in a value, nothing shows which is right. The later values of such
    /// a log rest on that write, so none of it counts.
    pub(crate) fn join(self, is_ended: impl Fn(&AttemptId) -> bool) -> (Writes, Vec<Span>) {
        let is_believed = |log: &Log| {
            !log.writes.keys().any(|version| is_ended(&version.attempt))
                && !self.0.iter().any(|other| log.contradicts(other))
        };
        let are_believed = Vec::from_iter(self.0.iter().map(is_believed));
        let (mut writes, mut unbroken) = (Writes::new(), Vec::new());
        for (log, _) in self.0.into_iter().zip(are_believed).filter(|(_, is_believed)| *is_believed) {
            log.writes
                .into_iter()
                .for_each(|(version, cells)| writes.entry(version).or_default().extend(cells));
            unbroken.extend(log.unbroken);
        }
        (writes, unbroken)
    }
}

impl Log {
    fn contradicts(&self, other: &Self) -> bool {
        let value = |row: &Option<Row>| row.as_ref().map(|row| row.value.clone());
        other.writes.iter().any(|(version, theirs)| {
            theirs.iter().any(|(cell, theirs)| {
                match (self.writes.get(version).and_then(|it| it.get(cell)), theirs) {
                    (Some(Logged::Row(ours)), Logged::Row(theirs)) => value(ours) != value(theirs),
                    _ => false,
                }
            })
        })
    }
}
