//! All times are in milliseconds, and a request is named by the time of its arrival.

use super::*;

const ROOMY: Capacity = Capacity { room: usize::MAX, service_time: Duration::ZERO, backlog: None };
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
    requests.into_iter().for_each(|(arrived, timeout)| intake.push(request(arrived, timeout)).unwrap());
    intake
}

/// Those that begin, and those that are refused.
fn turn(intake: &mut Intake<u64>, now: u64, capacity: Capacity) -> [Vec<u64>; 2] {
    let Taken { begun, late, .. } = intake.take(at(now), capacity);
    [begun, late].map(|all| all.into_iter().map(|waiting| waiting.requests).collect())
}

#[test]
fn a_standing_queue_is_kept_short_until_it_has_refused_none_for_a_while() {
    let mut intake = intake([0, 100, 200, 245, 600].map(|arrived| (arrived, None)));
    let shed = [249, 250, 251, 265, 700, 850].map(|now| turn(&mut intake, now, FULL)[1].len());
    assert_eq!(shed, [0, 1, 2, 1, 0, 1]);
}

#[test]
fn a_request_that_only_yields_to_envelopes_does_not_wait_without_end() {
    let (mut intake, busy) = (intake([(0, None)]), Capacity { backlog: Some(Duration::ZERO), ..ROOMY });
    assert_eq!([499, 500].map(|now| turn(&mut intake, now, busy)[1].len()), [0, 1]);
}

#[test]
fn requests_outwait_a_long_stall_and_begin_in_order() {
    let mut intake = intake([(0, Some(10_000)), (1, Some(6000)), (2, Some(20_000))]);
    assert_eq!(turn(&mut intake, 5000, FULL), [vec![], vec![]]);
    assert_eq!(turn(&mut intake, 5001, ROOMY), [vec![0, 1, 2], vec![]]);
}

#[test]
fn a_refusal_comes_before_the_deadline_wherever_the_request_stands() {
    let mut intake = intake([(0, Some(10_000)), (1, Some(8000)), (2, Some(10_000))]);
    assert_eq!(turn(&mut intake, 7001, FULL), [vec![], vec![1]]);
    assert_eq!(turn(&mut intake, 7002, ROOMY), [vec![0, 2], vec![]]);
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
    while intake.push(request(0, Some(10_000))).is_ok() {}
    for _ in 0..100 {
        intake.push(request(1, None)).unwrap();
        intake.push(request(2, Some(150))).unwrap();
    }
    let [begun, _] = turn(&mut intake, 3, ROOMY);
    let shares = [0, 1, 2].map(|line| begun.iter().filter(|&&arrived| arrived == line).count());
    assert!(shares.iter().all(|&share| share >= 20), "{shares:?}");
}
