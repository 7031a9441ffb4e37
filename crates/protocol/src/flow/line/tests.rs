//! All times are in milliseconds, and a request is named by the time of its arrival.

use super::*;
use crate::Limits;
use crate::flow::{Capacity, Intake, Taken};

const ROOMY: Capacity = Capacity::ENDLESS;
const FULL: Capacity = Capacity { room: 0, ..ROOMY };

fn at(millis: u64) -> Instant {
    Instant(0) + Duration::from_millis(millis)
}

fn request(arrived: u64, timeout: Option<u64>) -> Waiting<u64> {
    Waiting {
        requests: arrived,
        party: Party::default(),
        count: 1,
        bytes: 1,
        arrived: at(arrived),
        timeout: timeout.map(Duration::from_millis),
    }
}

fn intake(requests: impl IntoIterator<Item = (u64, Option<u64>)>) -> Intake<u64> {
    let mut intake = Intake::new(&Limits::default());
    requests
        .into_iter()
        .for_each(|(arrived, timeout)| assert!(intake.push(request(arrived, timeout)).is_empty()));
    intake
}

/// Those that begin, and those that are refused.
fn turn(intake: &mut Intake<u64>, now: u64, capacity: Capacity) -> [Vec<u64>; 2] {
    let Taken { begun, late, .. } = intake.take(at(now), capacity);
    [begun, late].map(|all| all.into_iter().map(|waiting| waiting.requests).collect())
}

#[test]
fn a_line_that_has_refused_a_request_serves_its_newest_first_for_a_while() {
    let mut intake = intake([0, 490, 495].map(|arrived| (arrived, None)));
    assert_eq!(turn(&mut intake, 500, ROOMY), [vec![495, 490], vec![0]]);
    for (now, order) in [(749, [741, 740]), (750, [740, 741])] {
        [740, 741].into_iter().for_each(|arrived| _ = intake.push(request(arrived, None)));
        assert_eq!(turn(&mut intake, now, ROOMY)[0], order);
    }
}

#[test]
fn a_request_without_a_timeout_does_not_wait_without_end() {
    assert_eq!([499, 500].map(|now| turn(&mut intake([(0, None)]), now, FULL)[1].len()), [0, 1]);
}

#[test]
fn after_a_refusal_only_requests_with_a_timeout_wait_long() {
    let mut intake = intake([(0, None), (1, Some(10_000)), (490, None)]);
    assert_eq!(
        [500, 520, 530].map(|now| turn(&mut intake, now, FULL)[1].clone()),
        [vec![0], vec![], vec![490]]
    );
    assert!(intake.push(request(780, None)).is_empty());
    assert_eq!(turn(&mut intake, 1200, FULL), [vec![], vec![]]);
}

#[test]
fn requests_outwait_a_stall_and_begin_in_order_if_it_was_short() {
    for (stall, order) in [(200, vec![0, 1, 2]), (5000, vec![2, 1, 0])] {
        let mut intake = intake([(0, Some(10_000)), (1, Some(6000)), (2, Some(20_000))]);
        assert_eq!(turn(&mut intake, stall, FULL), [vec![], vec![]]);
        assert_eq!(intake.held_back(at(stall)), 3);
        assert_eq!(turn(&mut intake, stall + 1, ROOMY), [order, vec![]]);
    }
}

#[test]
fn a_refusal_comes_before_the_deadline_wherever_the_request_stands() {
    let mut intake = intake([(0, Some(10_000)), (1, Some(8000)), (2, Some(10_000))]);
    assert_eq!(turn(&mut intake, 7001, FULL), [vec![], vec![1]]);
    assert_eq!(turn(&mut intake, 7002, ROOMY), [vec![2, 0], vec![]]);
}

#[test]
fn what_would_be_answered_too_late_does_not_begin() {
    let mut intake = intake([(0, Some(150)), (8, Some(150))]);
    let slow = Capacity { service_time: Duration::from_millis(72), ..ROOMY };
    assert_eq!(turn(&mut intake, 9, slow), [vec![8], vec![0]]);
}

#[test]
fn a_full_line_of_patient_callers_keeps_no_others_out() {
    let mut intake = intake(vec![(0, Some(10_000)); Limits::default().requests]);
    turn(&mut intake, 0, ROOMY);
    while intake.push(request(0, Some(10_000))).is_empty() {}
    for _ in 0..100 {
        for newer in [request(1, None), request(2, Some(150))] {
            assert_eq!(Vec::from_iter(intake.push(newer).iter().map(|shed| shed.requests)), [0]);
        }
    }
    let [begun, _] = turn(&mut intake, 3, ROOMY);
    let shares = [0, 1, 2].map(|line| begun.iter().filter(|&&arrived| arrived == line).count());
    assert!(shares.iter().all(|&share| share >= 20), "{shares:?}");
}

/// Requests that are named by their caller and connection, as 10 × caller + connection.
fn push_as(intake: &mut Intake<u64>, name: u64, requests: usize, bytes: usize) -> Vec<u64> {
    let party = Party { caller: name / 10, connection: name % 10 };
    let shed = (0..requests)
        .flat_map(|_| intake.push(Waiting { requests: name, party, bytes, ..request(0, Some(10_000)) }));
    shed.map(|shed| shed.requests).collect()
}

fn shares<const N: usize>(intake: &mut Intake<u64>, room: usize, names: [u64; N]) -> [usize; N] {
    let [begun, _] = turn(intake, 1, Capacity { room, ..ROOMY });
    names.map(|name| begun.iter().filter(|&&other| other == name).count())
}

#[test]
fn callers_get_equal_shares_however_many_connections_they_open_and_those_share_their_callers() {
    let mut intake = intake([]);
    for (name, requests) in [(11, 1000), (12, 100), (13, 100), (21, 100)] {
        push_as(&mut intake, name, requests, 1);
    }
    assert_eq!(shares(&mut intake, 60, [11, 12, 13, 21]), [10, 10, 10, 30]);
    push_as(&mut intake, 31, 100, 1);
    assert!(shares(&mut intake, 60, [31]) <= [21], "a newcomer has saved up no turns");
}

#[test]
fn large_requests_get_fewer_turns() {
    let mut intake = intake([]);
    push_as(&mut intake, 11, 100, 9 * BYTES_PER_COST);
    push_as(&mut intake, 21, 100, 1);
    assert_eq!(shares(&mut intake, 55, [11, 21]), [5, 50]);
}

#[test]
fn a_flood_over_many_connections_sheds_only_its_own_requests_and_keeps_nobody_waiting() {
    let (mut intake, full) = (intake([]), Limits::default().requests);
    push_as(&mut intake, 21, full / 4, 1);
    let shed = Vec::from_iter((10..20).flat_map(|name| push_as(&mut intake, name, full, 1)));
    assert!(!shed.is_empty() && !shed.contains(&21));
    assert!(!push_as(&mut intake, 31, 1, 1).contains(&31));
    assert_eq!(shares(&mut intake, 3, [21, 31]), [1, 1]);
}

#[test]
fn connections_that_have_gone_are_forgotten() {
    let (mut line, mut late) = (Line::new(Duration::ZERO), Vec::new());
    for (number, timeout) in (0..1000).zip([None, Some(10_000)].into_iter().cycle()) {
        line.push(Waiting { party: Party { caller: number % 7, connection: number }, ..request(0, timeout) });
    }
    while line.next(at(1), Duration::ZERO, &mut late).is_some() {}
    line.sweep(at(1000), Duration::ZERO, &mut late);
    assert!(line.is_blank());
    assert_eq!((late.len(), line.requests(), line.bytes()), (500, 0, 0));
}

#[test]
fn once_a_line_has_cleared_prompt_requests_begin_as_they_came() {
    let mut intake = intake([]);
    let mut order = |now, capacity| {
        for caller in [1, 1, 2] {
            let party = Party { caller, connection: 0 };
            assert!(intake.push(Waiting { requests: caller, party, ..request(now, None) }).is_empty());
        }
        turn(&mut intake, now, capacity)[0].clone()
    };
    assert_eq!(order(1, FULL), []);
    assert_eq!(order(11, ROOMY), [1, 2, 1, 2, 1, 1]);
    assert_eq!(order(12, ROOMY), [1, 1, 2]);
}
