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
