//! Starts the requests that can have large answers, no faster than there is room for those.
//!
//! A request of thirty bytes can have an answer of 4 MiB. So before it starts, its answer is given a place
//! in two things. One is the connection's window, where it stays until the caller has taken it: who does
//! not read is given no more. The other is the node's room, which it leaves as soon as it is made: that
//! always drains, so it can be waited for. Callers take turns at the room, and so do a caller's connections.
//!
//! The size of an answer is not known before, and most are far smaller than they could be. So it is taken
//! to be like the connection's recent ones. A read that turns out larger, and finds the window full, is
//! refused as overload, and gets its full place when it is sent again.

use std::future::poll_fn;
use std::mem;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use slotmap::{DefaultKey, DenseSlotMap, Key as _, KeyData};
use tessera_access::Charge;
use tessera_api::MeantCluster;
use tessera_api::limits::{ANSWER_BYTES_MAX, KEY_BYTES_MAX, VALUE_BYTES_MAX};
use tessera_map::Map;
use tessera_model::{Failure, Key, Operation, OperationResult, Reply, Request, Row};
use tessera_node::{Handle, Replies, Submitter, Tag, request_bytes};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep};

use crate::Caller;
use crate::lanes::Lanes;
use crate::queues::Queues;
use crate::window::{Portion, Unread, WINDOW_BYTES, Window};

/// An answer that cannot be larger needs no pacing.
pub const SMALL_ANSWER_BYTES: usize = 2 << 10;
const LARGE_ANSWER_BYTES: usize = 256 << 10;
const ROOM_BYTES: usize = 4 * WINDOW_BYTES;
/// The least that is expected of a get and of a scan, which bounds how far a guess can be wrong.
const GET_BYTES_MIN: usize = 16 << 10;
const SCAN_BYTES_MIN: usize = 512 << 10;
/// What is expected of an answer falls by one part in this many with each smaller one.
const MEMORY: usize = 16;
/// A request that has run this long waits for a range in trouble. It gives up its place, for those that do not.
const STALLED: Duration = Duration::from_millis(500);
const RESULT_BYTES: usize = size_of::<OperationResult>();
/// Beside its key and value, or with an integer for a value.
const ENTRY_BYTES: usize = size_of::<(Key, Row)>();

/// The node's room for answers that are being made. Cheap to clone.
#[derive(Clone)]
pub struct Room {
    bytes: Arc<Semaphore>,
    queues: Queues,
}

/// One connection's way to its pacing task, which ends when the last clone and the last request have.
#[derive(Clone)]
pub struct Pacer {
    jobs: mpsc::UnboundedSender<Job>,
    /// The requests that have not started.
    waiting: Arc<Window>,
    caller: Caller,
    node: Handle,
}

pub struct Answer {
    pub tag: Tag,
    pub reply: Reply,
    _unread: Option<Unread>,
}

type Answers = mpsc::UnboundedSender<Answer>;

struct Job {
    tag: Tag,
    request: Request,
    meant: MeantCluster,
    answers: Answers,
    _held: (Portion, Portion, Charge),
}

struct Running {
    tag: Tag,
    answers: Answers,
    writes: bool,
    expected: usize,
    started: Instant,
    place: Option<(Portion, OwnedSemaphorePermit)>,
}

/// It outlives its calls, so a caller cannot win back a place by cancelling one.
struct Task {
    caller: Caller,
    room: Room,
    lanes: Lanes,
    map: watch::Receiver<Option<Map>>,
    state: Mutex<State>,
}

struct State {
    running: DenseSlotMap<DefaultKey, Running>,
    recent_bytes: usize,
}

impl Room {
    pub fn new() -> Self {
        Self { bytes: Arc::new(Semaphore::new(ROOM_BYTES)), queues: Queues::new() }
    }

    fn try_enter(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.bytes.clone().try_acquire_many_owned(bytes as u32).ok()
    }

    async fn enter(&self, caller: &Caller, bytes: usize) -> OwnedSemaphorePermit {
        let _first = self.queues.first(caller).await;
        self.bytes.clone().acquire_many_owned(bytes as u32).await.expect("the room is never closed")
    }
}

impl Pacer {
    pub fn start(node: &Handle, room: &Room, lanes: &Lanes, caller: &Caller) -> Self {
        let ((jobs, queue), (submitter, replies)) = (mpsc::unbounded_channel(), node.stream());
        let state = Mutex::new(State { running: DenseSlotMap::new(), recent_bytes: ANSWER_BYTES_MAX });
        let task =
            Task { caller: caller.clone(), room: room.clone(), lanes: lanes.clone(), map: node.map(), state };
        let work = async move {
            tokio::join!(biased; task.start_all(queue, submitter), task.finish_all(replies));
        };
        tokio::spawn(lanes.clone().run(caller.clone(), Box::pin(work)));
        Self { jobs, waiting: Arc::default(), caller: caller.clone(), node: node.clone() }
    }

    pub fn submit(&self, tag: Tag, request: Request, meant: MeantCluster, answers: Answers) {
        if self.waiting.is_full() {
            self.node.traffic().refused(&Failure::Overloaded, 1);
            _ = answers.send(Answer { tag, reply: Err(Failure::Overloaded), _unread: None });
            return;
        }
        let bytes = size_of::<Job>() + request_bytes(&request);
        let backlog = self.caller.backlog().fill(answer_bounds(&request).0);
        let _held = (self.waiting.fill(bytes), backlog, self.caller.account().charge(bytes));
        _ = self.jobs.send(Job { tag, request, meant, answers, _held });
    }
}

impl Task {
    async fn start_all(&self, mut queue: mpsc::UnboundedReceiver<Job>, submitter: Submitter) {
        let (window, mut ready) = (self.caller.window(), vec![]);
        loop {
            let job = match queue.try_recv() {
                Ok(job) => job,
                Err(_) => {
                    submitter.submit(mem::take(&mut ready));
                    let Some(job) = queue.recv().await else { return };
                    job
                }
            };
            if window.is_full() {
                submitter.submit(mem::take(&mut ready));
                window.open().await;
            }
            if job.answers.is_closed() {
                continue;
            }
            let (least, most) = answer_bounds(&job.request);
            let expected = self.state.lock().recent_bytes.clamp(least, most);
            let permit = match self.room.try_enter(expected) {
                Some(permit) => permit,
                None => {
                    submitter.submit(mem::take(&mut ready));
                    self.room.enter(&self.caller, expected).await
                }
            };
            let Job { tag, request, meant, answers, .. } = job;
            // The node may have lost its place in the cluster while the request waited.
            if meant.check(self.map.borrow().as_ref().map(Map::cluster)).is_err() {
                _ = answers.send(Answer { tag, reply: Err(Failure::NotServing), _unread: None });
                continue;
            }
            let (writes, place) = (request.writes(), Some((window.fill(expected), permit)));
            let running = Running { tag, answers, writes, expected, started: Instant::now(), place };
            ready.push((self.state.lock().running.insert(running).data().as_ffi(), request));
        }
    }

    /// Polled after `start_all` whenever either wakes, so it sees what that has started.
    async fn finish_all(&self, mut replies: Replies) {
        let mut sweep = pin!(sleep(STALLED));
        loop {
            let next_sweep = poll_fn(|context| match self.state.lock().running.is_empty() {
                true => Poll::Pending,
                false => sweep.as_mut().poll(context),
            });
            tokio::select! {
                biased;
                replies = replies.recv() => match replies {
                    Some(replies) => self.deliver(replies).await,
                    None => return,
                },
                () = next_sweep => {
                    let (now, mut state) = (Instant::now(), self.state.lock());
                    let stalled = state.running.values_mut().filter(|running| now - running.started >= STALLED);
                    stalled.for_each(|running| running.place = None);
                    sweep.as_mut().reset(now + STALLED / 2);
                }
            }
        }
    }

    /// Encoding a large answer keeps a thread for milliseconds, so each waits for a turn of its caller's.
    async fn deliver(&self, replies: Vec<(Tag, Reply)>) {
        let finished: Vec<_> = replies.into_iter().map(|(key, reply)| self.finish(key, reply)).collect();
        for (answers, answer) in finished {
            if bytes_of(&answer.reply) >= LARGE_ANSWER_BYTES && !answers.is_closed() {
                _ = self.lanes.next_turn(&self.caller).await;
            }
            _ = answers.send(answer);
        }
    }

    fn finish(&self, key: Tag, mut reply: Reply) -> (Answers, Answer) {
        let (mut state, bytes) = (self.state.lock(), bytes_of(&reply));
        if reply.is_ok() {
            state.recent_bytes = bytes.max(state.recent_bytes - state.recent_bytes / MEMORY);
        }
        let running = state.running.remove(KeyData::from_ffi(key).into()).expect("a request gets one reply");
        let Running { tag, answers, writes, expected, place, .. } = running;
        let had_place = place.is_some() && bytes <= expected;
        drop(place);
        if !had_place && !writes && bytes > SMALL_ANSWER_BYTES && self.caller.window().is_full() {
            reply = Err(Failure::Overloaded);
        }
        let _unread = (!answers.is_closed()).then(|| self.caller.unread(bytes_of(&reply)));
        (answers, Answer { tag, reply, _unread })
    }
}

pub fn has_small_answer(request: &Request) -> bool {
    answer_bounds(request).1 <= SMALL_ANSWER_BYTES
}

/// The least that is expected of the answer, and about the most memory that it can take.
fn answer_bounds(request: &Request) -> (usize, usize) {
    const ROW_BYTES_MAX: usize = ENTRY_BYTES + KEY_BYTES_MAX + VALUE_BYTES_MAX;
    let (mut least, mut most) = (0, 0);
    for operation in request.operations() {
        let (at_least, at_most) = match operation {
            Operation::Get(_) => (GET_BYTES_MIN, ROW_BYTES_MAX),
            Operation::Scan(scan) => (SCAN_BYTES_MIN, ROW_BYTES_MAX * scan.limit.max(1) as usize),
            Operation::Add(key, _) => (ENTRY_BYTES + key.len(), ENTRY_BYTES + key.len()),
            Operation::Put(..) | Operation::Delete(_) | Operation::Append(..) => (0, 0),
        };
        (least, most) = (least + RESULT_BYTES + at_least, most + RESULT_BYTES + at_most);
    }
    (least.min(ANSWER_BYTES_MAX), most.min(ANSWER_BYTES_MAX))
}

fn bytes_of(reply: &Reply) -> usize {
    let Ok(tessera_model::Answer::Ran { results, .. }) = reply else { return 0 };
    let entries = results.iter().flat_map(|result| &result.entries);
    results.len() * RESULT_BYTES
        + entries.map(|(key, row)| ENTRY_BYTES + key.len() + row.value.len()).sum::<usize>()
}
