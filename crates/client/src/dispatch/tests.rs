//! Three nodes that hold every range, and a clock that the test turns.

use pb::tagged_response::Result::{Failure, Response};
use prost::Message;
use tokio::sync::oneshot;

use super::pace::RESENDS_SAVED_MAX;
use super::*;
use crate::transaction::Body;

const TIMEOUT_MS: u32 = 5000;
const TROUBLED: &str = "0000";

#[derive(Clone, Copy, PartialEq)]
enum Conduct {
    /// Answers requests after so many milliseconds, and probes at once.
    Answers(u32),
    Fails(Code),
    /// Fails what is for the [`TROUBLED`] range, and is prompt otherwise.
    FailsOneRange(Code),
    /// Answers what is for that range after so many milliseconds, and is prompt otherwise.
    LateInOneRange(u32),
    /// Refuses each request when an eighth of its timeout is left.
    KeepsInLine,
    Frozen,
    Dead,
}

const PROMPT: Conduct = Conduct::Answers(2);

/// A [`pb::RequestBatch`] whose requests stay encoded.
#[derive(Message)]
struct Requests {
    #[prost(message, repeated, tag = "1")]
    requests: Vec<Tagged>,
}

#[derive(Message)]
struct Tagged {
    #[prost(uint64, tag = "1")]
    tag: u64,
    #[prost(bytes, tag = "2")]
    request: Vec<u8>,
    #[prost(uint32, tag = "3")]
    timeout_ms: u32,
}

struct Node {
    link: LinkId,
    conduct: Conduct,
    /// With when they came.
    inbox: Vec<(Tagged, u32)>,
    requests: usize,
    probes: usize,
}

type Ending = Result<(), Undecided>;
type Answer = oneshot::Receiver<Result<(Outcome, pb::TransactResponse), Undecided>>;

struct World {
    dispatcher: Dispatcher,
    start: Instant,
    ms: u32,
    /// In the order in which the client prefers them.
    nodes: Vec<Node>,
    /// Beside those of [`World::run`], and waited for by their callers.
    doomed_per_ms: usize,
    /// Then they are for the same range as the others.
    doomed_are_reads: bool,
    doomed: Vec<Answer>,
    open: Vec<(u32, Answer)>,
    /// With the milliseconds that each took.
    ended: Vec<(u32, Ending)>,
}

impl World {
    fn new(conducts: [Conduct; 3]) -> Self {
        let routing = Arc::new(Routing::new(crate::routing::tests::response(3, 2), "").unwrap());
        let nodes = routing.ranges[1].replicas.iter().zip(conducts);
        let nodes = nodes.map(|(&node, conduct)| Node {
            link: LinkId(node as u32),
            conduct,
            inbox: vec![],
            requests: 0,
            probes: 0,
        });
        let (nodes, start) = (nodes.collect(), Instant::now());
        let dispatcher = Dispatcher::new(&[], routing, &Options::default(), start);
        Self {
            dispatcher,
            start,
            ms: 0,
            nodes,
            doomed_per_ms: 0,
            doomed_are_reads: false,
            doomed: vec![],
            open: vec![],
            ended: vec![],
        }
    }

    /// The nodes' own addresses behave as `hidden`. The last three of `nodes` are connections to a balancer.
    fn behind_a_balancer(hidden: Conduct) -> Self {
        let mut world = Self::new([hidden; 3]);
        let routing = world.dispatcher.links.routing.clone();
        world.dispatcher = Dispatcher::new(&["balancer:1".into()], routing, &Options::default(), world.start);
        let connection =
            |link| Node { link: LinkId(link), conduct: PROMPT, inbox: vec![], requests: 0, probes: 0 };
        world.nodes.extend((3..6).map(connection));
        world
    }

    /// Returns how many requests each node got meanwhile.
    fn run(&mut self, ms: u32, requests_per_ms: usize) -> Vec<usize> {
        for _ in 0..ms {
            self.ms += 1;
            let now = self.start + Duration::from_millis(self.ms.into());
            self.dispatcher.set_time(now);
            let mut submit = |key: &'static str| {
                let (reply, answer) = oneshot::channel();
                let deadline = now + Duration::from_millis(TIMEOUT_MS.into());
                let has_id = key != TROUBLED || !self.doomed_are_reads;
                let home = if has_id { key } else { "key" };
                self.dispatcher.submit(Request {
                    body: Body {
                        bytes: [home, key].concat().into(),
                        home: 0..home.len(),
                        written: None,
                        has_reads: false,
                    },
                    has_id,
                    deadline,
                    reply,
                });
                answer
            };
            self.doomed.extend((0..self.doomed_per_ms).map(|_| submit(TROUBLED)));
            self.open.extend((0..requests_per_ms).map(|_| (self.ms, submit("key"))));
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
            let batch = Requests::decode(batch.bytes()).unwrap();
            self.requests += batch.requests.iter().filter(|request| !is_probe(request.tag)).count();
            self.probes += batch.requests.iter().filter(|request| is_probe(request.tag)).count();
            self.inbox.extend(batch.requests.into_iter().map(|request| (request, ms)));
        }
        let committed = pb::Outcome { verdict: pb::Verdict::Committed.into(), ..Default::default() };
        let answer = Response(pb::TransactResponse { outcome: Some(committed), ..Default::default() });
        let failure = |code: Code| Failure(pb::Failure { code: code.into(), message: String::new() });
        let (delay, usual, troubled) = match self.conduct {
            Conduct::Answers(delay) => (delay, answer.clone(), answer),
            Conduct::LateInOneRange(_) | Conduct::KeepsInLine => (2, answer.clone(), answer),
            Conduct::Fails(code) => (0, failure(code), failure(code)),
            Conduct::FailsOneRange(code) => (2, answer, failure(code)),
            Conduct::Dead if self.inbox.drain(..).count() > 0 => {
                return dispatcher.broken(self.link, had_stream, String::new());
            }
            Conduct::Dead | Conduct::Frozen => return,
        };
        let is_troubled =
            |request: &[u8]| request.windows(TROUBLED.len()).any(|bytes| bytes == TROUBLED.as_bytes());
        let is_due = |(request, came): &mut (Tagged, u32)| match self.conduct {
            _ if is_probe(request.tag) => true,
            Conduct::LateInOneRange(delay) if is_troubled(&request.request) => ms >= *came + delay,
            Conduct::KeepsInLine => ms >= *came + request.timeout_ms / 8 * 7,
            _ => ms >= *came + delay,
        };
        for (Tagged { tag, request, .. }, _) in self.inbox.extract_if(.., is_due) {
            let result = Some(match self.conduct {
                Conduct::KeepsInLine if !is_probe(tag) => failure(Code::ResourceExhausted),
                _ => if is_troubled(&request) { &troubled } else { &usual }.clone(),
            });
            dispatcher.receive(self.link, pb::TaggedResponse { tag, result });
        }
    }
}

#[test]
fn a_healthy_range_has_one_coordinator() {
    assert_eq!(World::new([PROMPT; 3]).run(1000, 10), [10_000, 0, 0]);
}

#[test]
fn a_busy_client_sends_both_directions_of_a_pair_to_one_node_while_that_is_trusted() {
    let mut world = World::new([PROMPT; 3]);
    let pay_both_ways = |world: &mut World, times| {
        for [payer, payee] in [[TROUBLED, "key"], ["key", TROUBLED]].repeat(times) {
            let body = crate::Transaction::new().add(payer, -1).add(payee, 1).seal().unwrap().body;
            let (reply, answer) = oneshot::channel();
            let deadline = world.dispatcher.now + Duration::from_millis(TIMEOUT_MS.into());
            world.dispatcher.submit(Request { body, has_id: true, deadline, reply });
            world.open.push((world.ms, answer));
        }
        world.run(1000, 0)
    };
    assert_eq!(pay_both_ways(&mut world, 1), [1, 0, 1]);
    assert_eq!(pay_both_ways(&mut world, 50), [96, 0, 4]);
    world.nodes[0].conduct = Conduct::Frozen;
    assert_eq!(pay_both_ways(&mut world, 50), [96, 50, 50]);
    assert_eq!(pay_both_ways(&mut world, 50), [0, 50, 50]);
    assert!(world.longest_wait_ms() < 1000);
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
fn a_node_with_one_call_at_a_time_is_probed_only_once_that_is_late() {
    let mut world = World::new([Conduct::Answers(60); 3]);
    world.run(200, 1);
    world.run(100, 0);
    world.nodes[0].probes = 0;
    for _ in 0..20 {
        world.run(1, 1);
        world.run(99, 0);
    }
    assert_eq!(world.nodes[0].probes, 0);
    world.nodes[0].conduct = Conduct::Frozen;
    world.run(1, 1);
    assert!(world.longest_wait_ms() <= 220);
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
fn a_key_that_is_late_everywhere_shuns_no_node_and_is_rarely_hedged() {
    let mut world = World::new([Conduct::LateInOneRange(200); 3]);
    world.run(100, 1);
    world.doomed_are_reads = true;
    let mut sent = [0; 3];
    for (ms, doomed_per_ms) in [(1, 100), (199, 0)].repeat(20) {
        world.doomed_per_ms = doomed_per_ms;
        sent.iter_mut().zip(world.run(ms, 1)).for_each(|(sum, count)| *sum += count);
    }
    assert!(sent[0] == 6000 && sent[1] + sent[2] <= 20, "{sent:?}");
}

#[test]
fn calls_that_one_node_sits_on_while_it_answers_others_are_hedged_soon() {
    let mut world = World::new([Conduct::LateInOneRange(3000), PROMPT, PROMPT]);
    world.run(100, 10);
    world.doomed_per_ms = 200;
    world.run(1, 10);
    world.doomed_per_ms = 0;
    world.run(50, 10);
    assert!(world.doomed.iter_mut().all(|answer| answer.try_recv().is_ok_and(|ending| ending.is_ok())));
}

#[test]
fn a_refusal_near_the_deadline_is_final() {
    let mut world = World::new([Conduct::KeepsInLine, Conduct::Dead, Conduct::Dead]);
    assert_eq!(world.run(1, 1)[0] + world.run(TIMEOUT_MS, 0)[0], 1);
    let [(wait, Err(Undecided { in_doubt: false, .. }))] = world.ended[..] else {
        panic!("{:?}", world.ended)
    };
    assert_eq!(wait, TIMEOUT_MS / 8 * 7);
}

#[test]
fn a_refusal_is_final_if_most_answers_now_take_too_long() {
    let mut world = World::new([Conduct::Answers(TIMEOUT_MS * 3 / 5), Conduct::Dead, Conduct::Dead]);
    world.run(1, 1);
    world.longest_wait_ms();
    world.nodes[0].conduct = Conduct::Fails(Code::ResourceExhausted);
    assert_eq!(world.run(1, 1)[0] + world.run(100, 0)[0], 1);
    assert!(matches!(world.ended[..], [(_, Err(Undecided { in_doubt: false, .. }))]));
}

#[test]
fn refused_requests_get_through_soon_after_an_overload() {
    let mut world = World::new([Conduct::Fails(Code::ResourceExhausted); 3]);
    world.run(1000, 30);
    world.nodes.iter_mut().for_each(|node| node.conduct = PROMPT);
    assert!(world.longest_wait_ms() < 2000);
}

#[test]
fn a_range_that_refuses_takes_neither_the_places_nor_the_nodes_of_another() {
    for code in [Code::Aborted, Code::ResourceExhausted, Code::Unavailable] {
        for first in [Conduct::FailsOneRange(code), Conduct::Frozen] {
            let mut world = World::new([first, Conduct::FailsOneRange(code), Conduct::FailsOneRange(code)]);
            world.run(100, 5);
            world.doomed_per_ms = 30;
            world.run(3000, 5);
            assert!(world.dispatcher.calls.len() <= Options::default().open_max);
            let mut endings = world.doomed.iter_mut().filter_map(|answer| answer.try_recv().ok()?.err());
            assert!(endings.all(|ending| matches!(ending.cause, Cause::Refused { .. })));
            world.doomed_per_ms = 0;
            assert!(world.longest_wait_ms() <= 55);
        }
    }
}

#[test]
fn a_range_that_refuses_leaves_resends_for_another() {
    doomed_calls_leave_resends_for_others(false);
}

#[test]
fn refused_reads_leave_resends_for_the_writes_of_their_range() {
    doomed_calls_leave_resends_for_others(true);
}

fn doomed_calls_leave_resends_for_others(are_reads: bool) {
    let mut world = World::new([Conduct::FailsOneRange(Code::ResourceExhausted); 3]);
    (world.doomed_per_ms, world.doomed_are_reads) = (10, are_reads);
    world.run(1000, 1);
    world.nodes.iter_mut().for_each(|node| node.conduct = Conduct::Fails(Code::ResourceExhausted));
    world.run(20, 1);
    world.nodes.iter_mut().for_each(|node| node.conduct = Conduct::FailsOneRange(Code::ResourceExhausted));
    world.run(1000, 1);
    assert!(world.longest_wait_ms() < 500);
}

#[test]
fn an_outage_of_everything_leaves_few_callers_in_doubt() {
    let mut world = World::new([Conduct::Fails(Code::Unavailable); 3]);
    world.run(2000, 30);
    let in_doubt =
        world.ended.iter().filter(|(_, ending)| ending.as_ref().is_err_and(|error| error.in_doubt));
    assert!(in_doubt.count() < world.ended.len() / 100);
}

#[test]
fn calls_that_nodes_are_working_on_are_not_displaced() {
    let mut world = World::new([Conduct::Answers(20); 3]);
    world.run(1, Options::default().open_max + 1);
    assert_eq!(world.ended, [(0, Err(Undecided { in_doubt: false, cause: Cause::Busy }))]);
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

#[test]
fn a_reused_id_is_rejected_though_another_node_is_silent() {
    let reused = Conduct::Fails(Code::AlreadyExists);
    let mut world = World::new([Conduct::Frozen, reused, reused]);
    world.run(1, 1);
    world.run(500, 0);
    let error = world.ended.remove(0).1.unwrap_err().into_error(Some(crate::RequestId::new("key")), true);
    assert!(matches!(error, crate::Error::Rejected { code: Code::AlreadyExists, .. }), "{error:?}");
}

#[test]
fn a_balancer_is_used_at_once_and_again_after_it_was_down() {
    for hidden in [Conduct::Dead, Conduct::Frozen] {
        let mut world = World::behind_a_balancer(hidden);
        world.run(500, 1);
        assert!(world.longest_wait_ms() < 200);
        world.nodes[3..].iter_mut().for_each(|node| node.conduct = Conduct::Dead);
        world.run(1000, 1);
        world.nodes[3..].iter_mut().for_each(|node| node.conduct = PROMPT);
        world.run(1000, 1);
        assert_eq!(world.run(100, 1), [0, 0, 0, 100, 0, 0]);
        assert!(world.longest_wait_ms() < 2000);
    }
}

#[test]
fn a_connection_that_a_balancer_led_to_a_bad_node_is_left_and_then_replaced() {
    for conduct in [Conduct::Frozen, Conduct::Fails(Code::Unavailable)] {
        let mut world = World::behind_a_balancer(Conduct::Dead);
        world.run(500, 1);
        world.longest_wait_ms();
        world.nodes[3].conduct = conduct;
        world.run(3000, 1);
        let replaced = [0, 3, 4].map(|link| world.dispatcher.wants_another_connection(LinkId(link)));
        assert_eq!(replaced, [false, true, false]);
        assert!(world.longest_wait_ms() <= 55);
    }
}

#[test]
fn an_overload_breaks_no_connection_to_a_balancer() {
    let mut world = World::behind_a_balancer(Conduct::Dead);
    world.nodes[3].conduct = Conduct::Frozen;
    world.run(200, 1);
    world.nodes[3].conduct = Conduct::Fails(Code::ResourceExhausted);
    world.run(3000, 1);
    assert!(!world.dispatcher.wants_another_connection(LinkId(3)));
}

#[test]
fn probes_keep_to_the_prefixes_of_the_certificate() {
    let routing = Arc::new(Routing::new(crate::routing::tests::response(9, 9), "").unwrap());
    let links = Links::new(&[], routing.clone(), Instant::now());
    for prefix in ["000", "0003/wallet", "z"] {
        for (link, number) in links.all.iter().flat_map(|link| (0..4).map(move |number| (link, number))) {
            let body = link.probe_body(&routing, &[tessera_model::Key::new(prefix)], number);
            let request = tessera_api::decode::transact_request(&body).unwrap();
            let identity = tessera_access::Identity {
                name: "wallet".into(),
                role: Role::ReadOnly,
                prefixes: vec![tessera_model::Key::new(prefix)],
                expires: std::time::UNIX_EPOCH,
            };
            identity.may_send(&request).unwrap();
        }
    }
}

#[test]
fn a_name_that_stays_silent_is_dialled_again() {
    let mut world = World::new([Conduct::Frozen, Conduct::Fails(Code::Unavailable), PROMPT]);
    for (ms, is_due) in [(1000, false), (2000, true)] {
        world.run(ms, 1);
        let replaced =
            [0, 1, 2].map(|node| world.dispatcher.wants_another_connection(world.nodes[node].link));
        assert_eq!(replaced, [is_due, false, false]);
    }
}

/// After how many milliseconds a call is answered, if its first node finishes no answer.
fn wait_for_another_node(request_bytes: usize, has_reads: bool, trickles: bool) -> u32 {
    let mut world = World::new([Conduct::Frozen, PROMPT, PROMPT]);
    let (reply, mut answer) = oneshot::channel();
    let body =
        Body { bytes: [b"key", &vec![0; request_bytes][..]].concat(), home: 0..3, written: None, has_reads };
    let deadline = world.start + Duration::from_secs(10);
    world.dispatcher.submit(Request { body, has_id: true, deadline, reply });
    while answer.try_recv().is_err() {
        world.dispatcher.set_arrival(world.nodes[0].link, trickles.then_some(world.dispatcher.now));
        world.run(1, 0);
    }
    world.ms
}

#[test]
fn an_answer_that_trickles_holds_up_only_reads_and_only_for_half_their_time() {
    assert!(wait_for_another_node(0, false, true) < 200);
    assert!(wait_for_another_node(0, true, false) < 200);
    assert!((5000..5200).contains(&wait_for_another_node(0, true, true)));
}

#[test]
fn a_large_request_gets_time_to_leave_before_it_is_sent_again() {
    assert!((1000..1200).contains(&wait_for_another_node(250_000, false, false)));
    assert!((5000..5200).contains(&wait_for_another_node(2_000_000, false, false)));
}
