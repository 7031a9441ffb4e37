//! Carries out the protocol's orders, each with one object, and has the small ones joined later.

use std::ops::Range;
use std::sync::mpsc::{Receiver, SyncSender};
use std::time::Instant;

use parking_lot::RwLockReadGuard;
use tessera_archive::{Archive, Joiner, PERIOD_TICKS, Receipt, Sealed, WriteView};
use tessera_model::{Span, Timestamp};
use tessera_protocol::backup::{Ending, Order, Region, Stage};
use tessera_store::{Changelog, Parked, Shipment};

use super::calendars::CalendarNote;
use super::confirmation::{self, Differences};
use super::known::between;
use super::settings::SettingsNote;
use super::yielding::{Backlog, CatchUp, Rest, Stopwatch};
use super::{Job, Link, ShippingError};
use crate::Meter;

/// Further objects are left as they are.
pub const RECEIPTS_MAX: usize = 1024;
/// A range that was resumed leaves a gap in the slices, so no object needs a mark for that.
pub const NEVER_RESUMED: Timestamp = Timestamp(0);
/// A look for what a log cannot read may take many heads. The next comes after so many times as long.
const LOOK_REST_FACTOR: u32 = 10;

struct Shipper<'a> {
    link: &'a Link,
    receipts: SyncSender<Receipt>,
    settings: SettingsNote,
    calendar: CalendarNote,
    /// Those of the last object.
    spans: Vec<Span>,
    next_look_at: Instant,
    differences: Differences,
}

pub(super) fn ship(link: &Link, orders: Receiver<Order>, receipts: SyncSender<Receipt>) {
    let mut shipper = Shipper {
        link,
        receipts,
        settings: SettingsNote::default(),
        calendar: CalendarNote::default(),
        spans: vec![],
        next_look_at: Instant::now(),
        differences: Differences::default(),
    };
    let (mut catch_up, mut rest, mut backlog) = (CatchUp::new(false), Rest::default(), Backlog::default());
    let mut stopwatch = Stopwatch::start();
    for order in orders {
        let Some(order) = rest.take_before(order) else {
            link.end_order(vec![], Ending::More);
            continue;
        };
        if !matches!(order.stage, Stage::Ship(_)) {
            stopwatch = Stopwatch::start();
        }
        let done = match shipper.carry_out(&Order { bytes: catch_up.bytes(order.bytes), ..order.clone() }) {
            Ok((held, Ending::Held)) => {
                link.end_order(held, Ending::Held);
                continue;
            }
            done => link.note(Job::Slices, done),
        };
        let (regions, end) = done.unwrap_or((vec![], Ending::Failed));
        let oldest = regions.iter().map(|region| (region.times.start, region.times.end)).min();
        link.end_order(regions, end);
        let may_rest =
            backlog.allows_rest(link.with_log(Changelog::fullness).filter(|_| end == Ending::More));
        match oldest.filter(|_| may_rest) {
            Some((from, to)) => {
                rest.plan(catch_up.rest_after(stopwatch.read(), between(from, to), order.tick))
            }
            None => catch_up = CatchUp::new(end == Ending::Failed),
        }
    }
}

impl<'a> Shipper<'a> {
    fn open(&self) -> Result<&'a Archive, ShippingError> {
        let link = self.link;
        let Some(archive) = link.archive.get() else {
            let archive = link.access.open(&link.map(), &link.destination())?;
            return Ok(link.archive.get_or_init(|| archive));
        };
        Ok(archive)
    }

    /// A node that was away does not know what others have shipped, and then pruned. So the oldest times of a log that cannot be read
    /// may be needless. If they are, this gives all of the log's that are.
    fn find_archived(
        &mut self,
        archive: &Archive,
        order: &Order,
    ) -> Result<Option<Vec<Region>>, ShippingError> {
        let owed = self.link.with_log(|log| log.owed(order.archive)).flatten().unwrap_or_default();
        let (owed, began) = (owed.without(&order.left_to_others), Instant::now());
        let oldest = owed.iter().map(|region| region.times.start).min();
        let Some(oldest) = oldest.filter(|_| began >= self.next_look_at) else { return Ok(None) };
        let wanted =
            archive.wants_from(oldest)?.into_iter().map(|it| Region { span: it.span, times: it.times });
        let found = Vec::from_iter(owed.without(&wanted.collect()).iter());
        self.next_look_at = began + began.elapsed() * LOOK_REST_FACTOR;
        Ok(found.iter().any(|region| region.times.start == oldest).then_some(found))
    }

    fn carry_out(&mut self, order: &Order) -> Result<(Vec<Region>, Ending), ShippingError> {
        let (link, archive) = (self.link, self.open());
        let period = archive.as_ref().map_or(order.tick * PERIOD_TICKS, |archive| archive.period());
        let read = |log: &Changelog, fetch: Fetch| log.slices(order, period, fetch);
        // Even without an archive, since this also trims what other holders have shipped.
        let Some(mut shipment) = read_log(link, archive.as_ref().ok().copied(), read)? else {
            return archive.map(|_| (vec![], Ending::Failed));
        };
        let archive = archive?;
        if let Some(error) = shipment.failure {
            let found = self.find_archived(archive, order)?;
            return found.map(|found| (found, Ending::More)).ok_or(ShippingError::Log(error));
        }
        if !shipment.held.is_empty() {
            return Ok((shipment.held, Ending::Held));
        }
        self.differences.note(link, &shipment.differing);
        let needless = confirmation::review_last_copies(link, archive, &mut shipment)?;
        let regions =
            Vec::from_iter(shipment.slices.iter().map(|slice| slice.region.clone()).chain(needless.iter()));
        let end = if shipment.has_more { Ending::More } else { Ending::Done };
        if shipment.slices.is_empty() {
            return Ok((regions, end));
        }
        // A node that has been deceived finds its peers late, and steps in for them.
        if !regions.iter().map(|region| &region.span).eq(&self.spans) {
            self.spans = regions.iter().map(|region| region.span.clone()).collect();
            self.settings.doubt();
        }
        self.settings.check(archive, &link.map())?;
        let until = shipment.slices.iter().map(|slice| slice.region.times.end).max().unwrap_or_default();
        self.calendar.keep_up(archive, &link.map(), until)?;

        let mut object = object_of(link, archive, &shipment)?;
        link.with_log(|log| log.recycle(shipment.slices));
        archive.put(&mut object)?;
        link.meters.add(Meter::ArchivedSliceBytes, object.bytes());
        _ = self.receipts.try_send(object.receipt());
        Ok((regions, end))
    }
}

pub(super) fn object_of(
    link: &Link,
    archive: &Archive,
    shipment: &Shipment,
) -> tessera_archive::Result<Sealed> {
    let archive = archive.writing(link.format());
    let (origin, is_idle) = (link.origin(), shipment.is_idle(archive.period()));
    let mut object = if is_idle { archive.idle_writer(origin) } else { archive.slice_writer(origin) };
    for slice in &shipment.slices {
        let Region { span, times } = slice.region.clone();
        let writes = slice.writes.iter().map(|(version, cell, value, expiry)| WriteView {
            version,
            cell,
            value,
            expiry,
        });
        object.add_views(tessera_archive::Region { span, times }, NEVER_RESUMED, writes)?;
    }
    object.finish()
}

/// Reads what the log has parked. It fails without an error if there is no archive, or no incarnation.
type Fetch<'a> = &'a mut dyn FnMut(Parked, Range<u64>) -> Result<Vec<u8>, Option<tessera_archive::Error>>;

/// `None` once the incarnation has ended, or if the slices need what is parked in an archive that could not be opened.
pub(super) fn read_log<T>(
    link: &Link,
    archive: Option<&Archive>,
    read: impl FnOnce(&Changelog, Fetch) -> Result<T, Option<tessera_archive::Error>>,
) -> tessera_archive::Result<Option<T>> {
    let mut guard = link.log.read();
    let Some(log) = guard.clone() else { return Ok(None) };
    let shipment = read(&log, &mut |Parked { end, checksum }, place| {
        let archive = archive.ok_or(None)?;
        // The incarnation must be free to end meanwhile.
        let read = RwLockReadGuard::unlocked(&mut guard, || archive.read_parked((end, checksum), place));
        guard.as_ref().ok_or(None).and(read.map_err(Some))
    });
    shipment.map(Some).or_else(|error| error.map_or(Ok(None), Err))
}

pub(super) fn join(link: &Link, receipts: Receiver<Receipt>) {
    let mut joiner = Joiner::default();
    for receipt in receipts {
        if let Err(error) = joiner.add(link.archive.get().expect("an object was stored in it"), receipt) {
            tracing::warn!(%error, "some small objects stay in the archive, which only slows its readers");
        }
    }
}
