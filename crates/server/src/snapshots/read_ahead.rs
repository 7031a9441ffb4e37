//! Reading a long scan ahead of its caller, from several ranges at once.
//!
//! Each of the next few ranges has a task, which reads until it holds its share of memory. Between two calls the scan is *parked*,
//! under what is left of it. A call that finds none begins anew, so dropping one costs only time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_model::{Key, Span};
use tessera_node::Handle;
use tessera_protocol::snapshot::{PinnedPage, Selection, SnapshotFailure, SnapshotId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::answer::{Answer, GATHERING, read_page};

/// Further scans on this node read one page after another.
const SCANS_MAX: usize = 4;
const RANGES_MAX: usize = 8;
/// That one range's pages may hold. Each counts for a little more, since it may be empty.
const RANGE_BYTES: usize = 4 << 20;
const PAGE_BYTES_MIN: usize = 4 << 10;
const PARKED_FOR: Duration = Duration::from_secs(5);

/// Cheap to clone.
#[derive(Clone)]
pub struct ReadAhead {
    parked: Arc<Mutex<Vec<Parked>>>,
    places: Arc<Semaphore>,
}

struct Parked {
    id: SnapshotId,
    rest: Selection,
    since: Instant,
    scan: Scan,
}

struct Scan {
    /// In the order of the scan.
    ranges: VecDeque<RangeReader>,
    /// The keys beyond those.
    unread: Selection,
    /// It grows with each range that ends, so a scan that is soon given up has cost little.
    width: usize,
    _place: OwnedSemaphorePermit,
}

struct RangeReader {
    /// The edge of its last page.
    end: Key,
    pages: mpsc::UnboundedReceiver<Result<(PinnedPage, OwnedSemaphorePermit), SnapshotFailure>>,
    _task: AbortOnDropHandle<()>,
}

impl Default for ReadAhead {
    fn default() -> Self {
        Self { parked: Arc::default(), places: Arc::new(Semaphore::new(SCANS_MAX)) }
    }
}

impl ReadAhead {
    pub async fn next(
        &self,
        node: &Handle,
        id: SnapshotId,
        selection: Selection,
    ) -> Result<Answer, SnapshotFailure> {
        let Some(mut scan) = self.resume(id, &selection) else {
            return Answer::read(node, id, selection).await;
        };
        let (mut answer, until) = (Answer::new(selection), Instant::now() + GATHERING);
        while answer.wants_more() {
            let page = match answer.is_empty() {
                true => scan.next(node, id).await,
                false => match timeout_at(until, scan.next(node, id)).await {
                    Ok(page) => page,
                    Err(_late) => break,
                },
            };
            answer.add(page?);
        }
        if !answer.rest.span.is_empty() {
            self.park(Parked { id, rest: answer.rest.clone(), since: Instant::now(), scan });
        }
        Ok(answer)
    }

    pub fn forget(&self, id: SnapshotId) {
        self.parked.lock().retain(|parked| parked.id != id);
    }

    fn resume(&self, id: SnapshotId, rest: &Selection) -> Option<Scan> {
        let parked = self.parked.lock().extract_if(.., |it| it.id == id && it.rest == *rest).next();
        parked.map(|parked| parked.scan).or_else(|| {
            let _place = self.places.clone().try_acquire_owned().ok()?;
            Some(Scan { ranges: VecDeque::new(), unread: rest.clone(), width: 2, _place })
        })
    }

    fn park(&self, scan: Parked) {
        let (parked, since) = (self.parked.clone(), scan.since);
        parked.lock().push(scan);
        tokio::spawn(async move {
            sleep(PARKED_FOR).await;
            parked.lock().retain(|other| other.since > since);
        });
    }
}

impl Scan {
    /// There must be one. Dropping the future loses none.
    async fn next(&mut self, node: &Handle, id: SnapshotId) -> Result<PinnedPage, SnapshotFailure> {
        while self.ranges.len() < self.width && !self.unread.span.is_empty() {
            let first = self.unread.within(&first_range(node, &self.unread)?);
            self.unread.span = self.unread.beyond(first.far_edge());
            self.ranges.push_back(RangeReader::start(node.clone(), id, first));
        }
        let first = self.ranges.front_mut().expect("keys are left");
        // A task that was cut short must not pass for the end of its range.
        let (page, _room) = first.pages.recv().await.unwrap_or(Err(SnapshotFailure::NotServing))?;
        if page.edge == first.end {
            self.ranges.pop_front();
            self.width = RANGES_MAX.min(2 * self.width);
        }
        Ok(page)
    }
}

fn first_range(node: &Handle, selection: &Selection) -> Result<Span, SnapshotFailure> {
    let map = node.map();
    let map = map.borrow();
    let first = map.as_ref().and_then(|map| selection.first_of(map.ranges_over(&selection.span)));
    first.map(|range| range.span.clone()).ok_or(SnapshotFailure::NotServing)
}

impl RangeReader {
    fn start(node: Handle, id: SnapshotId, mut rest: Selection) -> Self {
        let ((sender, pages), end) = (mpsc::unbounded_channel(), rest.far_edge().clone());
        let room = Arc::new(Semaphore::new(RANGE_BYTES));
        let read = async move {
            while !rest.span.is_empty() {
                let page = match read_page(&node, id, rest.clone()).await {
                    Ok(page) => page,
                    Err(failure) => {
                        let _ = sender.send(Err(failure));
                        return;
                    }
                };
                rest.span = rest.beyond(&page.edge);
                let bytes = page.bytes().clamp(PAGE_BYTES_MIN, RANGE_BYTES) as u32;
                let held = room.clone().acquire_many_owned(bytes).await.expect("it is never closed");
                _ = sender.send(Ok((page, held)));
            }
        };
        Self { end, pages, _task: AbortOnDropHandle::new(tokio::spawn(read)) }
    }
}
