//! Three nodes that hold one range, and a clock that the test turns.

use bytes::Bytes;
use pb::tagged_response::Result::{Failure, Response};
use tokio::sync::oneshot;

use super::pace::RESENDS_SAVED_MAX;
use super::*;

const TIMEOUT_MS: u32 = 5000;

#[derive(Clone, Copy, PartialEq)]
enum Conduct {
    /// Answers requests after so many milliseconds, and probes at once.
    Answers(u32),
    Fails(Code),
    Frozen,
    Dead,
}

const PROMPT: Conduct = Conduct::Answers(2);

struct Node {
    link: LinkId,
    conduct: Conduct,
    /// Tags, and when they came.
    inbox: Vec<(u64, u32)>,
    requests: usize,
}

type Ending = Result<(), Undecided>;
type Answer = oneshot::Receiver<Result<(Outcome, pb::TransactResponse), Undecided>>;

struct World {
    dispatcher: Dispatcher,
    start: Instant,
    ms: u32,
    /// In the order in which the client prefers them.
    nodes: Vec<Node>,
    open: Vec<(u32, Answer)>,
    /// With the milliseconds that each took.
    ended: Vec<(u32, Ending)>,
}

impl World {
    fn new(conducts: [Conduct; 3]) -> Self {
        let routing = Arc::new(Routing::new(crate::routing::tests::response(3, 1)).unwrap());
        let nodes = routing.ranges[0].replicas.iter().zip(conducts);
        let nodes = nodes.map(|(&node, conduct)| Node {
            link: LinkId(node as u32),
            conduct,
            inbox: vec![],
            requests: 0,
        });
        let (nodes, start) = (nodes.collect(), Instant::now());
        let dispatcher = Dispatcher::new(&[], routing, crate::Options::default().slow, start);
        Self { dispatcher, start, ms: 0, nodes, open: vec![], ended: vec![] }
    }

    /// Returns how many requests each node got meanwhile.
    fn run(&mut self, ms: u32, requests_per_ms: usize) -> Vec<usize> {
        for _ in 0..ms {
            self.ms += 1;
            let now = self.start + Duration::from_millis(self.ms.into());
            self.dispatcher.set_time(now);
            for _ in 0..requests_per_ms {
                let (reply, answer) = oneshot::channel();
                let deadline = now + Duration::from_millis(TIMEOUT_MS.into());
                self.dispatcher.submit(Request { home: "key".into(), body: Bytes::new(), deadline, reply });
                self.open.push((self.ms, answer));
            }
            if self.ms.is_multiple_of(TICK.as_millis() as u32) {
                self.dispatcher.tick();
            }
            self.nodes.iter_mut().for_each(|node| node.step(&mut self.dispatcher, self.ms));
            self.open.retain_mut(|(began, answer)| {
                answer.try_recv().map(|ending| self.ended.push((self.ms - *began, ending.map(drop)))).is_err()
            });
        }
        self.nodes.iter_mut().map(|node| std::mem::take(&mut node.requests)).collect()
    }

    /// Lets everything end, which must be with a verdict.
    fn longest_wait_ms(&mut self) -> u32 {
        self.run(TIMEOUT_MS + 10, 0);
        assert!(self.open.is_empty() && self.ended.iter().all(|(_, ending)| ending.is_ok()));
        self.ended.drain(..).map(|(wait, _)| wait).max().unwrap()
    }
}

impl Node {
    fn step(&mut self, dispatcher: &mut Dispatcher, ms: u32) {
        let is_probe = |tag| u32::try_from(tag).is_ok();
        let had_stream = !self.inbox.is_empty();
        while let Some(batch) = dispatcher.poll_batch(self.link) {
            self.requests += batch.requests.iter().filter(|request| !is_probe(request.tag)).count();
            self.inbox.extend(batch.requests.iter().map(|request| (request.tag, ms)));
        }
        let committed = pb::Outcome { verdict: pb::Verdict::Committed.into(), ..Default::default() };
        let (delay, result) = match self.conduct {
            Conduct::Answers(delay) => {
                (delay, Response(pb::TransactResponse { outcome: Some(committed), ..Default::default() }))
            }
            Conduct::Fails(code) => (0, Failure(pb::Failure { code: code.into(), message: String::new() })),
            Conduct::Dead if self.inbox.drain(..).count() > 0 => {
                return dispatcher.broken(self.link, had_stream, String::new());
            }
            Conduct::Dead | Conduct::Frozen => return,
        };
        for (tag, _) in self.inbox.extract_if(.., |&mut (tag, came)| is_probe(tag) || ms >= came + delay) {
            dispatcher.receive(self.link, pb::TaggedResponse { tag, result: Some(result.clone()) });
        }
    }
}

#[test]
fn a_healthy_range_has_one_coordinator() {
    assert_eq!(World::new([PROMPT; 3]).run(1000, 10), [10_000, 0, 0]);
}

#[test]
fn a_frozen_node_is_left_at_once_and_used_again_when_it_thaws() {
    for requests_per_ms in [1, 200] {
        let mut world = World::new([Conduct::Answers(8); 3]);
        world.run(100, requests_per_ms);
        world.nodes[0].conduct = Conduct::Frozen;
        world.run(50, requests_per_ms);
        assert_eq!(world.run(1000, requests_per_ms)[0], 0);
        world.nodes[0].conduct = PROMPT;
        world.run(300, requests_per_ms);
        assert_eq!(world.run(100, requests_per_ms)[1..], [0, 0]);
        assert!(world.longest_wait_ms() <= 55);
    }
}

#[test]
fn a_dead_node_costs_no_timeout() {
    let mut world = World::new([PROMPT; 3]);
    world.run(100, 10);
    world.nodes[0].conduct = Conduct::Dead;
    assert!(world.run(1000, 10)[0] <= 10);
    world.nodes[0].conduct = PROMPT;
    world.run(300, 10);
    assert_eq!(world.run(100, 10), [1000, 0, 0]);
    assert!(world.longest_wait_ms() <= 5);
}

#[test]
fn a_node_that_passes_probes_but_is_slow_or_refuses_gets_little_work() {
    for conduct in [Conduct::Answers(500), Conduct::Fails(Code::Aborted), Conduct::Fails(Code::Unavailable)] {
        let mut world = World::new([PROMPT; 3]);
        world.run(100, 10);
        world.nodes[0].conduct = conduct;
        assert!(world.run(10_000, 10)[0] < 5000);
        assert!(world.longest_wait_ms() <= 50);
    }
}

#[test]
fn resends_do_not_multiply_an_overload() {
    for conduct in [Conduct::Answers(3000), Conduct::Fails(Code::ResourceExhausted), Conduct::Frozen] {
        let mut world = World::new([PROMPT; 3]);
        world.run(100, 20);
        world.nodes.iter_mut().for_each(|node| node.conduct = conduct);
        let sent: usize = world.run(4000, 20).iter().sum();
        assert!(sent < 88_000 + 3 * RESENDS_SAVED_MAX as usize, "{sent} sendings of 80,000 requests");
    }
}

#[test]
fn refused_requests_get_through_soon_after_an_overload() {
    let mut world = World::new([Conduct::Fails(Code::ResourceExhausted); 3]);
    world.run(1000, 30);
    world.nodes.iter_mut().for_each(|node| node.conduct = PROMPT);
    assert!(world.longest_wait_ms() < 2000);
}

#[test]
fn a_pause_of_the_client_is_not_held_against_the_nodes() {
    let mut world = World::new([Conduct::Answers(8); 3]);
    world.run(104, 1);
    world.ms += 1000;
    world.run(1, 0);
    assert_eq!(world.run(10, 1)[0], 10);
}

#[test]
fn giving_up_says_whether_anything_may_have_been_applied() {
    let check = |conducts, in_doubt| {
        let mut world = World::new(conducts);
        world.run(1, 1);
        world.run(TIMEOUT_MS + 5, 0);
        let [(_, Err(undecided))] = &world.ended[..] else { panic!("{:?}", world.ended) };
        assert_eq!(undecided.in_doubt, in_doubt);
    };
    let [aborts, overloaded, unavailable, expired] =
        [Code::Aborted, Code::ResourceExhausted, Code::Unavailable, Code::OutOfRange].map(Conduct::Fails);
    check([aborts, overloaded, Conduct::Dead], false);
    check([Conduct::Dead; 3], false);
    check([expired; 3], false);
    check([unavailable, aborts, aborts], true);
    check([Conduct::Frozen, aborts, aborts], true);
    check([Conduct::Frozen, expired, expired], true);
}

#[test]
fn a_rejection_waits_for_a_slow_node_that_was_asked_before() {
    let denies = Conduct::Fails(Code::PermissionDenied);
    let mut world = World::new([Conduct::Frozen, denies, denies]);
    world.run(1, 1);
    assert_eq!(world.run(200, 0).iter().sum::<usize>(), 1);
    world.nodes[0].conduct = denies;
    world.run(1, 0);
    assert!(matches!(world.ended[..], [(_, Err(Undecided { in_doubt: false, .. }))]), "{:?}", world.ended);
}
