//! The short form of `tessera-sim explore`.

use tessera_sim::{Story, explore};

#[track_caller]
fn check(story: Story, mishaps_max: usize) {
    let exploration = explore(story, mishaps_max);
    assert!(exploration.passed(), "{exploration}");
}

#[test]
fn two_writers() {
    check(Story::TwoWriters, 2);
}

#[test]
fn three_writers() {
    check(Story::ThreeWriters, 1);
}

#[test]
fn recovery() {
    check(Story::Recovery, 1);
}

#[test]
fn one_move() {
    check(Story::Move, 1);
}
