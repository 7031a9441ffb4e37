//! The threads that write to the archive that the map names.
//!
//! The protocol says which `slices` to ship. When a span needs a new base is decided here (`bases`), from what the archive
//! holds (`known`). Objects are built in memory, so shipping writes nothing to the node's disk.
//!
//! Nothing ever waits for these threads, since a request to a dead mount may never return. They reach the node only
//! through a [`Link`], which is cut when the archive changes or the node stops.

mod access;
mod audit;
mod bases;
mod calendars;
mod confirmation;
mod doubted;
mod hearings;
mod known;
mod owed;
mod parking;
mod parts;
mod settings;
mod slices;
mod unresolved;
mod yielding;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, mpsc};

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use tessera_archive::{Archive, Debts, Format, Origin, Probe};
use tessera_map::Map;
use tessera_model::{Epoch, NodeId, Span, Ticket, Timestamp};
use tessera_protocol::backup::{BaseChunk, BaseRead, Duty, Ending, Hearing, Order, Region, Shipped};
use tessera_protocol::disk::Completion;
use tessera_protocol::{Node, Output};
use tessera_store::Changelog;
use tokio::sync::{Semaphore, oneshot};

pub use self::access::{ArchiveAccess, ShippingError};
pub use self::calendars::{archived_age, store_calendar};
use self::known::Known;
pub use self::known::{Base, SpanStatus};
pub use self::owed::FoundWrites;
pub use self::settings::ArchivedSettings;
use crate::inbox::{Command, Inbox};
use crate::process::Process;
use crate::{Error, Meters, threads};

/// What the rest of the process may know of shipping, and ask of it.
#[derive(Default)]
pub struct Archiver {
    pub access: ArchiveAccess,
    link: Mutex<Option<Arc<Link>>>,
}

#[derive(Default)]
pub struct ArchiveStatus {
    /// The epoch that set the archive.
    pub since: Epoch,
    /// Why the last try to write to the archive failed, if it did.
    pub failure: Option<String>,
    pub log_bytes: u64,
    /// How often its log has dropped writes that may not be archived.
    pub log_losses: u64,
    /// By its last look, the archive has doubted slices in a gap.
    pub has_doubted_gap: bool,
    /// It holds no range any more, but has yet to ship some of their times.
    pub has_leftovers: bool,
    /// As [`Changelog::unshipped_from`].
    pub unshipped_from: Option<Timestamp>,
    pub spans: Vec<SpanStatus>,
}

impl Archiver {
    pub(crate) fn new(access: ArchiveAccess) -> Self {
        Self { access, link: Mutex::default() }
    }

    /// `None` unless the node runs, and its map names an archive.
    pub(crate) fn status(&self, duties: &[Duty]) -> Option<ArchiveStatus> {
        let link = self.link.lock().clone()?;
        let failure = link.failures.iter().find_map(|failure| failure.lock().clone());
        let spans = duties.iter().map(|duty| link.known.lock().status(duty)).collect();
        let unshipped_from = link.with_log(Changelog::unshipped_from)?;
        Some(ArchiveStatus {
            has_leftovers: duties.is_empty() && unshipped_from.is_some(),
            unshipped_from,
            since: link.since,
            failure,
            has_doubted_gap: link.has_doubted_gap.load(Relaxed),
            log_bytes: link.with_log(Changelog::bytes)?,
            log_losses: link.with_log(Changelog::losses)?,
            spans,
        })
    }

    pub fn find_writes(&self, debtors: &[NodeId], reads_archive: bool) -> Result<FoundWrites, ShippingError> {
        let link = self.link.lock().clone().ok_or(ShippingError::NoLog)?;
        owed::find_writes(&link, debtors, reads_archive)
    }

    /// Has the node write a base of the span that begins at this time or later, unless it knows of one.
    pub fn ask_for_base(&self, span: &Span, from: Timestamp) {
        self.link.lock().iter().for_each(|link| link.known.lock().ask_for(span, from));
    }

    /// Shows that this node can read and write an archive, as [`ArchiveAccess::probe`] says.
    /// That may have been emptied, so the node then looks for its bases afresh.
    pub fn probe(&self, map: &Map, to: &tessera_map::Destination, probe: Probe) -> Result<(), ShippingError> {
        // If only the label has gone, the slices that are left are filed by its period.
        let link = self.link.lock().clone().filter(|link| link.destination().url == to.url);
        self.access.probe(map, to, probe, link.and_then(|link| link.archive.get().map(Archive::period)))?;
        self.link.lock().iter().for_each(|link| link.known.lock().forget_parts());
        Ok(())
    }
}

/// A question for the protocol, whose answer comes in a later turn.
pub enum Question {
    Now(oneshot::Sender<Result<Timestamp, Vec<Span>>>),
    Rows(BaseRead, oneshot::Sender<Option<BaseChunk>>),
}

type SharedLog = Arc<RwLock<Option<Arc<Changelog>>>>;

/// The core thread's end, for one incarnation.
pub struct Shipping<'a> {
    process: &'a Process,
    log: SharedLog,
    threads: Option<(Arc<Link>, mpsc::Sender<Order>, mpsc::Sender<Hearing>)>,
    last_ticket: Ticket,
    nows: HashMap<Ticket, oneshot::Sender<Result<Timestamp, Vec<Span>>>>,
    reads: HashMap<Ticket, oneshot::Sender<Option<BaseChunk>>>,
}

impl<'a> Shipping<'a> {
    pub fn new(process: &'a Process, log: Arc<Changelog>) -> Self {
        let (last_ticket, nows, reads) = Default::default();
        Self { process, log: Arc::new(Some(log).into()), threads: None, last_ticket, nows, reads }
    }

    pub fn ask(&mut self, node: &mut Node, question: Question) {
        self.last_ticket = self.last_ticket.next();
        match question {
            Question::Now(sender) => {
                self.nows.insert(self.last_ticket, sender);
                node.ask_now(self.last_ticket);
            }
            Question::Rows(read, sender) => {
                self.reads.insert(self.last_ticket, sender);
                node.read_base(self.last_ticket, read);
            }
        }
    }

    /// Call it with each new map, before the output of the turn that brought it.
    pub fn follow(&mut self, map: &Map, me: NodeId) -> Result<(), Error> {
        let since = map.archive().map(|setting| setting.since);
        if let Some((link, ..)) = self.threads.as_ref().filter(|(link, ..)| Some(link.since) == since) {
            *link.map.lock() = map.clone();
            return Ok(());
        }
        self.cut();
        let Some(setting) = map.archive() else { return Ok(()) };
        tracing::info!(url = setting.destination.url, "the cluster has an archive");
        let Process { archiver, inbox, meters, options, .. } = self.process;
        let link = Arc::new(Link {
            me,
            since: setting.since,
            map: map.clone().into(),
            access: archiver.access.clone(),
            archive: OnceLock::new(),
            log: self.log.clone(),
            chunk_bytes: options.config.limits.chunk_bytes as u64,
            meters: meters.clone(),
            known: Known::new().into(),
            debts: Mutex::default(),
            has_doubted_gap: false.into(),
            failures: Default::default(),
            line: Line { inbox: Some(inbox.clone()), has_order: false }.into(),
        });
        let ((orders, ordered), (receipts, received)) =
            (mpsc::channel(), mpsc::sync_channel(slices::RECEIPTS_MAX));
        *archiver.link.lock() = Some(link.clone());
        let (hearings, asked) = mpsc::channel();
        self.threads = Some((link.clone(), orders, hearings));
        link.spawn("ship-digests", move |link| hearings::answer(link, asked))?;
        link.spawn("ship-slices", move |link| slices::ship(link, ordered, receipts))?;
        link.spawn("ship-joined", move |link| slices::join(link, received))?;
        link.spawn("ship-parked", parking::keep_short)?;
        link.spawn("ship-settings", settings::keep_stored)?;
        link.spawn("ship-owed", owed::keep_noted)?;
        link.spawn("ship-doubted", doubted::keep)?;
        link.spawn("ship-audit", audit::keep)?;
        link.spawn("ship-bases", bases::keep)
    }

    pub fn take_from(&mut self, output: &mut Output) {
        if let Some(order) = output.shipping.take() {
            match self.threads.as_ref().filter(|(link, ..)| link.since == order.archive) {
                Some((link, orders, _)) => {
                    link.line.lock().has_order = true;
                    orders.send(order).expect("the thread ends only with its channel");
                }
                None => self.process.inbox.complete([shipped(order.archive, vec![], Ending::Failed)]),
            }
        }
        if let Some((hearing, (.., hearings))) = output.hearing.take().zip(self.threads.as_ref()) {
            hearings.send(hearing).expect("the thread ends only with its channel");
        }
        for (ticket, time) in output.nows.drain(..) {
            _ = self.nows.remove(&ticket).expect("a question gets one answer").send(time);
        }
        for (ticket, chunk) in output.bases.drain(..) {
            _ = self.reads.remove(&ticket).expect("a question gets one answer").send(chunk);
        }
    }

    fn cut(&mut self) {
        let Some((link, ..)) = self.threads.take() else { return };
        *self.process.archiver.link.lock() = None;
        link.end_order(vec![], Ending::Failed);
        link.line.lock().inbox = None;
    }
}

impl Drop for Shipping<'_> {
    fn drop(&mut self) {
        self.cut();
        *self.log.write() = None;
    }
}

fn shipped(archive: Epoch, regions: Vec<Region>, end: Ending) -> Completion {
    Completion::Shipped(Shipped { archive, regions, end })
}

/// What the threads share, for one archive and one incarnation.
struct Link {
    me: NodeId,
    /// The epoch that set the archive.
    since: Epoch,
    /// The newest that names this archive.
    map: Mutex<Map>,
    access: ArchiveAccess,
    /// The first order opens it.
    archive: OnceLock<Archive>,
    log: SharedLog,
    chunk_bytes: u64,
    meters: Arc<Meters>,
    known: Mutex<Known>,
    /// As they were last read.
    debts: Mutex<Debts>,
    has_doubted_gap: AtomicBool,
    /// For each [`Job`].
    failures: [Mutex<Option<String>>; 5],
    line: Mutex<Line>,
}

struct Line {
    /// `None` once the link is cut.
    inbox: Option<Arc<Inbox>>,
    has_order: bool,
}

#[derive(Clone, Copy, Debug)]
enum Job {
    Slices,
    Bases,
    Audit,
    Doubted,
    Confirmation,
}

impl Link {
    fn spawn(self: &Arc<Self>, name: &str, work: impl FnOnce(&Self) + Send + 'static) -> Result<(), Error> {
        let link = self.clone();
        threads::spawn(name, move || work(&link)).map(drop).map_err(Error::Thread)
    }

    /// `None` once the incarnation has ended, since the next opens the same files.
    fn with_log<T>(&self, work: impl FnOnce(&Changelog) -> T) -> Option<T> {
        self.log.read().as_deref().map(work)
    }

    fn map(&self) -> Map {
        self.map.lock().clone()
    }

    fn destination(&self) -> tessera_map::Destination {
        self.map.lock().archive().expect("a link has only maps that name its archive").destination.clone()
    }

    fn origin(&self) -> Origin {
        let map = self.map.lock();
        Origin { writer: self.me, epoch: map.epoch(), map_hash: map.hash() }
    }

    fn format(&self) -> Format {
        Format::of_cluster(self.map.lock().version().has_second_archive_format())
    }

    fn end_order(&self, regions: Vec<Region>, end: Ending) {
        let Line { inbox, has_order } = &mut *self.line.lock();
        if let Some(inbox) = inbox.as_ref().filter(|_| std::mem::take(has_order)) {
            inbox.complete([shipped(self.since, regions, end)]);
        }
    }

    /// Waits for the core thread. `None` once the link is cut.
    fn ask<T>(&self, make: impl FnOnce(oneshot::Sender<T>) -> Command) -> Option<T> {
        let (sender, answer) = oneshot::channel();
        // One thread asks, so its commands need no other bound.
        let permit = Arc::new(Semaphore::new(1)).try_acquire_owned().ok()?;
        self.line.lock().inbox.as_ref()?.command(make(sender), permit);
        answer.blocking_recv().ok()
    }

    fn duties(&self) -> Option<Vec<Duty>> {
        self.ask(|sender| Command::Call(Box::new(|node| _ = sender.send(node.duties()))))
    }

    fn is_failing(&self, job: Job) -> bool {
        self.failures[job as usize].lock().is_some()
    }

    /// The log tells only of the first failure in a row, and of the end of the row.
    fn note<T>(&self, job: Job, mut result: Result<T, ShippingError>) -> Option<T> {
        let failure = result.as_ref().err().map(ToString::to_string);
        // Those who only watch see the report.
        if let Err(ShippingError::Archive(error) | ShippingError::Unrestorable(error)) = &mut result {
            error.hide_keys();
        }
        let reported = result.as_ref().err().map(ToString::to_string);
        let earlier = std::mem::replace(&mut *self.failures[job as usize].lock(), reported);
        match (earlier, failure) {
            (None, Some(error)) => {
                tracing::warn!(?job, error, "cannot write to the archive, and keeps trying")
            }
            (Some(_), None) => tracing::info!(?job, "writing to the archive no longer fails"),
            _ => {}
        }
        result.ok()
    }
}
