//! Keeps a note in the archive of the oldest time that this node may yet ship. By those, a feed tells a gap from a backlog,
//! and a removal knows which writes to look for elsewhere.

use std::thread;
use std::time::{Duration, Instant};

use tessera_archive::{Archive, Debtor, Note, Result};
use tessera_model::{Epoch, NodeId, Span, Timestamp};
use tessera_protocol::backup::{Region, Regions};
use tessera_store::Changelog;

use super::{Link, ShippingError};
use crate::inbox::Command;

/// A note is renewed after so many ticks, and at least as many seconds.
const RENEWAL_TICKS: u32 = 5;
const WAKE_EVERY: Duration = Duration::from_secs(1);

pub struct FoundWrites {
    /// Of the node's map.
    pub epoch: Epoch,
    /// What its log has whole, or knows to be archived.
    pub secured: Regions,
    /// What its log will have, if its replicas keep up.
    pub expected: Regions,
    /// What the archive may lack of the times that the debtors may owe.
    pub lacking: Regions,
}

pub(super) fn find_writes(
    link: &Link,
    debtors: &[NodeId],
    reads_archive: bool,
) -> Result<FoundWrites, ShippingError> {
    let map = link.map();
    let known = link.with_log(|log| Some((log.owed(link.since)?, log.secured(link.since))));
    let (expected, secured) = known.flatten().ok_or(ShippingError::NoLog)?;
    let lacking = if reads_archive {
        let archive = link.access.open(&map, &link.destination())?;
        let debts = archive.debts(link.since)?;
        link.debts.lock().clone_from(&debts);
        let wanted =
            if debtors.is_empty() { vec![] } else { archive.wants_from(debts.oldest_of(debtors))? };
        wanted.into_iter().map(|it| Region { span: it.span, times: it.times }).collect()
    } else {
        let times = link.debts.lock().oldest_of(debtors)..Timestamp::MAX;
        Regions::from_iter([Region { span: Span::data(), times }])
    };
    Ok(FoundWrites { epoch: map.epoch(), secured, expected, lacking })
}

/// For a removal while the archive is away. If it fails, what the node knew before still holds.
pub(super) fn learn_debts(link: &Link) {
    if let Some(Ok(debts)) = link.archive.get().map(|archive| archive.debts(link.since)) {
        *link.debts.lock() = debts;
    }
}

pub(super) fn keep_noted(link: &Link) {
    let (mut tried_at, mut notes) = (None::<Instant>, Vec::new());
    while link.line.lock().inbox.is_some() {
        thread::sleep(WAKE_EVERY);
        let pause = link.destination().tick.max(WAKE_EVERY) * RENEWAL_TICKS;
        if tried_at.is_none_or(|at| at.elapsed() >= pause)
            && let Some(archive) = link.archive.get()
            && let Some((from, debtor)) = debt(link)
        {
            tried_at = Some(Instant::now());
            if let Err(error) = replace(archive, &mut notes, from, &debtor) {
                tracing::debug!(%error, "the archive is not told what this node has yet to ship");
            }
        }
    }
}

fn debt(link: &Link) -> Option<(Timestamp, Debtor)> {
    let (duties, now) = link.ask(|sender| {
        Command::Call(Box::new(|node| _ = sender.send((node.duties(), node.cluster_time()))))
    })?;
    let (owed, noted_at, map) = (link.with_log(|log| log.owed(link.since))??, now?, link.map());
    // The log of a range that has yet to begin may begin at any time.
    let is_logged = |span| owed.latest(span).is_some_and(|times| times.end == Timestamp::MAX);
    duties.iter().all(|duty| is_logged(&duty.span)).then_some(())?;
    let members = map.members().filter(|member| map.may_speak(member.id));
    let members = members.map(|member| (member.id, member.profile.name.clone())).collect();
    // This comes second, since times only pass from the one to the other.
    let doubted_from = link.with_log(Changelog::doubted_from)?;
    let from = owed.iter().map(|region| region.times.start).chain(doubted_from).fold(noted_at, Ord::min);
    Some((from, Debtor { node: link.me, noted_at, epoch: map.epoch(), members }))
}

fn replace(archive: &Archive, notes: &mut Vec<Note>, from: Timestamp, debtor: &Debtor) -> Result<()> {
    let new = archive.note_owed(from, debtor)?;
    notes.retain(|old| *old != new);
    let deleted = archive.delete_notes(notes).map(|()| notes.clear());
    notes.push(new);
    deleted
}
