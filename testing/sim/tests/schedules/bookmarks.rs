//! A copy goes on from its last bookmark when its only source keeps restarting.

use tessera_protocol::message::Piece;
use tessera_protocol::report::{Condition, Event};

use super::*;

pub const LISTS: usize = 100;

pub fn is_installed(cluster: &Script) -> bool {
    cluster.count(Event::CopyInstalled) > 0
}

pub fn copied(cluster: &Script) -> u64 {
    replica(cluster, 3).and_then(|report| report.copy).map_or(0, |copy| copy.bytes)
}

/// Kills 2 when it has given about a tenth of the range in this incarnation.
fn interrupt(cluster: &mut Script) {
    let before = copied(cluster);
    cluster.run_until(|cluster| {
        is_installed(cluster) || copied(cluster) < before || copied(cluster) > before + 1000
    });
    let base = if copied(cluster) < before { 0 } else { before };
    cluster.run_until(|cluster| is_installed(cluster) || copied(cluster) > base + 1000);
    cluster.kill(2);
}

/// 3 needs a copy, and only 2 gives it one.
pub fn interrupted_once() -> Script {
    let mut plan = plan(&[&[1, 2, 3]]);
    (plan.limits.chunk_bytes, plan.backlog_bytes) = (128, 0);
    let mut cluster = Script::with(plan);
    cluster.crash(3);
    (0..LISTS).for_each(|number| cluster.commit(1, &[&format!("k0.{number}")]));
    cluster.run_for(FORGETTING * 2);
    cluster.cut(&[1], &[3]);
    cluster.start(3);
    interrupt(&mut cluster);
    cluster
}

/// That copy has been interrupted four times, so 3 has a bookmark.
fn interrupted() -> Script {
    let mut cluster = interrupted_once();
    for _ in 0..3 {
        cluster.start(2);
        interrupt(&mut cluster);
    }
    cluster
}

#[test]
fn a_copy_on_which_its_range_depends_does_not_begin_anew() {
    let mut cluster = interrupted_once();
    cluster.destroy(1);
    cluster.start(2);
    interrupt(&mut cluster);
    assert!(copied(&cluster) > 2000);
    cluster.finish();
}

/// 1 is dead. `k0.0` is in the first chunk, and is written again in every incarnation.
#[test]
fn a_copy_ends_though_its_only_source_keeps_restarting() {
    let mut cluster = interrupted();
    cluster.destroy(1);
    let mut incarnations = 0;
    while !is_installed(&cluster) {
        incarnations += 1;
        assert!(incarnations < 30, "no copy ends");
        cluster.start(2);
        cluster.run_until(|cluster| cluster.report(2).serving);
        cluster.append(2, &["k0.0"]);
        interrupt(&mut cluster);
    }
    cluster.finish();
}

#[test]
fn a_copy_ends_though_its_receiver_keeps_restarting() {
    let mut cluster = interrupted();
    cluster.destroy(1);
    cluster.start(2);
    for _ in 0..30 {
        cluster.kill(3);
        cluster.start(3);
        cluster.run_until(|cluster| is_installed(cluster) || copied(cluster) > 1000);
    }
    assert!(is_installed(&cluster), "no copy ends");
    cluster.finish();
}

/// Without 3 the range forgets nothing, so 2 remembers more with each chunk.
#[test]
fn a_bookmark_does_not_grow_with_all_that_its_source_remembers() {
    let mut cluster = interrupted_once();
    cluster.destroy(1);
    cluster.hang_chunks(2, ms(5000));
    cluster.start(2);
    cluster.run_until(|cluster| cluster.report(2).serving);
    (0..50).for_each(|_| cluster.commit(2, &["k0.0"]));
    cluster.run_for(ms(1000));
    let listed = |message: &Message| match message {
        Message::Range(_, ToRange::Piece { piece, .. }) => match &**piece {
            Piece::Bookmark(bookmark) => Some(bookmark.applied.len()),
            _ => None,
        },
        _ => None,
    };
    let bookmarks = cluster.hold_messages(move |_, message| listed(message).is_some());
    cluster.run_until(|cluster| !cluster.held(bookmarks).is_empty());
    assert!(replica(&cluster, 2).unwrap().records >= 50);
    assert_eq!(cluster.held(bookmarks)[0].envelope.messages().find_map(|it| listed(&it)), Some(0));
    cluster.finish();
}

/// An open bug: without the floors of 3, the range forgets nothing. See the known issues.
#[test]
#[should_panic(expected = "Overloaded")]
fn a_range_takes_writes_for_as_long_as_the_copy_that_it_depends_on_lasts() {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.limits.record_bytes = 64 << 10;
    let mut cluster = Script::with(plan);
    cluster.commit(2, &["k0"]);
    cluster.lose_rows(3, 1);
    [1, 2].into_iter().for_each(|source| cluster.hang_chunks(source, ms(60_000)));
    cluster.start(3);
    cluster.run_for(ms(1000));
    cluster.destroy(1);
    for number in 0..1000 {
        cluster.commit(2, &[&format!("k0.{}", number % LISTS)]);
        cluster.run_for(ms(50));
    }
}

/// Why it forgets nothing: the records of 3 are the second copy of those writes.
#[test]
fn writes_that_are_confirmed_during_such_a_copy_outlast_its_source() {
    let mut cluster = Script::with(Plan { backlog_bytes: 0, ..plan(&[&[1, 2, 3]]) });
    cluster.commit(2, &["k0"]);
    cluster.lose_rows(3, 1);
    [1, 2].into_iter().for_each(|source| cluster.hang_chunks(source, ms(20_000)));
    cluster.start(3);
    cluster.run_for(ms(1000));
    let away = cluster.isolate(&[1]);
    for _ in 0..20 {
        cluster.commit(2, &["k0"]);
        cluster.run_for(ms(500));
    }
    let confirmed = cluster.read(2, "k0");
    cluster.destroy(2);
    cluster.lift(away);
    cluster.run_for(ms(30_000));
    assert_eq!(cluster.read(1, "k0"), confirmed);
}

/// No replay writes them again.
pub fn with_lists_on_disk() -> Script {
    let mut plan = plan(&[&[1, 2, 3]]);
    (plan.limits.chunk_bytes, plan.limits.checkpoint_bytes) = (128, 1 << 10);
    let mut cluster = Script::with(plan);
    (0..LISTS).for_each(|number| cluster.commit(1, &[&format!("k0.{number}")]));
    cluster.run_for(FORGETTING);
    for _ in 0..20 {
        cluster.commit(1, &["k0.z"]);
        cluster.run_for(ms(500));
    }
    cluster
}

/// 1 is dead, and 3 has lost these lists of a range that takes ten of its incarnations to copy.
pub fn with_a_hole(start: &str, end: &str) -> Script {
    let mut cluster = with_lists_on_disk();
    cluster.destroy(1);
    cluster.lose_keys(3, start, end);
    cluster.start(3);
    cluster
}

fn is_repaired(cluster: &Script) -> bool {
    cluster.count(Event::LostRowsReplaced) > 0
}

/// A copy of the whole range would never end.
#[test]
fn a_small_hole_is_mended_though_its_replica_keeps_restarting() {
    let mut cluster = with_a_hole("k0.50", "k0.52");
    for incarnations in 1.. {
        cluster.run_until(|cluster| is_repaired(cluster) || copied(cluster) > 1000);
        if is_repaired(&cluster) {
            break;
        }
        assert!(incarnations < 30, "no copy ends");
        cluster.kill(3);
        cluster.start(3);
    }
    cluster.finish();
}

#[test]
fn a_large_hole_is_mended_though_its_only_source_keeps_restarting() {
    let mut cluster = with_a_hole("k0.1", "k0.9");
    for incarnations in 1.. {
        interrupt(&mut cluster);
        cluster.start(2);
        if is_installed(&cluster) {
            break;
        }
        assert!(incarnations < 30, "no copy ends");
    }
    cluster.finish();
}

/// 2 has lost a list too, and so can give no whole copy. It gets no patch meanwhile, since the reads of 3 hang.
#[test]
fn a_patch_ends_though_its_only_source_keeps_restarting() {
    let mut cluster = with_a_hole("k0.1", "k0.9");
    cluster.hang_chunks(3, ms(60_000));
    cluster.lose_keys(2, "k0.95", "k0.96");
    cluster.start(2);
    for incarnations in 1.. {
        interrupt(&mut cluster);
        cluster.start(2);
        if is_installed(&cluster) {
            break;
        }
        assert!(incarnations < 30, "no patch ends");
    }
    cluster.run_for(ms(60_000));
    cluster.finish();
}

/// Starts 2, and keeps 3 from asking it to go on until `meanwhile` is over.
fn resume_after(mut cluster: Script, meanwhile: impl Fn(&mut Script)) {
    let no_copies = cluster.discard_messages(|_, message| asks_for_help(message));
    cluster.start(2);
    cluster.run_until(|cluster| cluster.report(2).serving);
    meanwhile(&mut cluster);
    cluster.lift(no_copies);
    cluster.run_until(is_installed);
    cluster.finish();
}

#[test]
fn a_copy_that_goes_on_has_what_was_written_behind_its_bookmark() {
    let mut cluster = interrupted();
    cluster.destroy(1);
    resume_after(cluster, |cluster| cluster.commit(2, &["k0.0"]));
}

/// 3 does not hear how much 2 has forgotten, so only 2 can tell that the bookmark is of no use.
#[test]
fn a_copy_begins_anew_if_a_write_behind_its_bookmark_is_forgotten() {
    let mut cluster = interrupted();
    cluster.discard_messages(|parcel, message| {
        let has_floors =
            matches!(message, Message::Range(_, ToRange::Progress(_) | ToRange::Subscribed { .. }));
        // The whole envelope is lost, and each piece of a copy in it would cost a resend.
        let is_piece = |other| matches!(other, Message::Range(_, ToRange::Piece { .. }));
        parcel.to.0 == 3 && has_floors && !parcel.envelope.messages().any(is_piece)
    });
    resume_after(cluster, |cluster| {
        cluster.commit(2, &["k0.0"]);
        cluster.run_for(FORGETTING * 2);
    });
}

/// The write's record ends with its generation, and no floor of the next shows that it was there.
#[test]
fn a_copy_begins_anew_if_a_write_behind_its_bookmark_is_retired() {
    let mut cluster = interrupted();
    let no_copies = cluster.discard_messages(|parcel, message| parcel.from.0 == 3 && asks_for_help(message));
    cluster.start(2);
    cluster.run_until(|cluster| cluster.report(2).serving);
    cluster.commit(2, &["k0.0"]);
    cluster.cut(&[4], &[3]);
    move_range(&mut cluster, 1, 1, 4);
    cluster.lift(no_copies);
    cluster.run_until(|cluster| {
        replica(cluster, 3).is_some_and(|report| report.condition != Condition::Unfilled)
    });
    cluster.finish();
}

/// 2 has told 3 of a write that it had not synced, and is asked to go on before it has applied that again.
#[test]
fn a_copy_does_not_go_on_from_a_source_that_has_less_than_its_bookmark() {
    let mut cluster = interrupted();
    // Otherwise the write's answer would wait for a proof, for which 2 syncs it.
    cluster.propose(OPERATOR, tessera_map::Change::VerifyAllWrites(false));
    cluster.run_until(|cluster| !cluster.map().verifies_all_writes());
    cluster.destroy(1);
    cluster.start(2);
    let before = copied(&cluster);
    cluster.run_until(|cluster| copied(cluster) > before + 200);
    cluster.hang_chunks(2, ms(100));
    cluster.commit(2, &["k0.0"]);
    cluster.back_up(2);
    cluster.stall_journal(2, ms(500));
    let tails = cluster.hold_messages(|_, message| {
        matches!(message, Message::Range(_, ToRange::Piece { piece, .. }) if matches!(**piece, Piece::Tail(_) | Piece::Effects(..)))
    });
    cluster.run_until(|cluster| !cluster.held(tails).is_empty());
    cluster.lift(tails);
    cluster.run_for(ms(2));
    cluster.roll_back(2);
    // Without the stream of 3, it has no certificate for the write.
    cluster.discard_messages(|parcel, message| {
        parcel.to.0 == 2 && matches!(message, Message::Range(_, ToRange::Subscribed { .. }))
    });
    cluster.start(2);
    cluster.run_for(FORGETTING);
    assert!(!is_installed(&cluster));
    cluster.finish();
}

/// 3 has a bookmark in a patch from 2, which has lost a list too, and has missed what was done `before`. Then 2 gets its own
/// rows back from 1, and `meanwhile` happens. Only then may 3 ask it to go on.
fn resume_patch(before: impl Fn(&mut Script), meanwhile: impl Fn(&mut Script)) {
    let mut cluster = with_lists_on_disk();
    cluster.lose_keys(2, "k0.95", "k0.96");
    before(&mut cluster);
    cluster.lose_keys(3, "k0.1", "k0.9");
    cluster.cut(&[1], &[3]);
    let apart = cluster.cut(&[1], &[2]);
    cluster.hang_chunks(3, ms(600_000));
    cluster.start(3);
    for _ in 0..4 {
        cluster.start(2);
        interrupt(&mut cluster);
    }
    assert!(!is_installed(&cluster));
    let no_source = cluster.cut(&[2], &[3]);
    cluster.lift(apart);
    cluster.start(2);
    cluster.run_until(is_repaired);
    meanwhile(&mut cluster);
    cluster.lift(no_source);
    cluster.run_until(|cluster| cluster.count(Event::LostRowsReplaced) == 2);
    cluster.finish();
}

/// `k0.1` is in the first chunk.
#[test]
fn a_patch_that_goes_on_has_what_was_written_since() {
    resume_patch(|_| (), |cluster| cluster.commit(2, &["k0.1"]));
}

/// 3 has reached the write, so nothing at the end of the patch would show that its first chunk lacks it.
#[test]
fn a_patch_begins_anew_if_a_copy_has_brought_its_source_a_write_that_is_forgotten() {
    let write = |cluster: &mut Script| {
        cluster.commit(1, &["k0.1"]);
        cluster.run_for(ms(1000));
    };
    resume_patch(write, |cluster| {
        // Floors are lost with their whole envelopes, so this could go on to lose the same pieces for ever.
        let has_begun_anew = std::cell::Cell::new(false);
        cluster.discard_messages(move |parcel, message| {
            if matches!(message, Message::Range(_, ToRange::WantCopy(request)) if request.from.is_none()) {
                has_begun_anew.set(true);
            }
            let has_floors =
                matches!(message, Message::Range(_, ToRange::Progress(_) | ToRange::Subscribed { .. }));
            parcel.to.0 == 3 && has_floors && !has_begun_anew.get()
        });
    });
}
