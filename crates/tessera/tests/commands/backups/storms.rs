//! Real nodes ship to an archive, from change logs, that both fail, hang, lie and come back. Readers and prunes run beside them.
//!
//! - Every time that a command has printed can be restored, with all that was confirmed before the command began.
//! - The times between can be too, and no node drops a write, since no fault lasts or damages a file.
//! - The feed never calls writes lost.
//! - A reader gives the right answer or fails.
//!
//! A seed chooses the faults and the commands, but not how they interleave. `BACKUP_STORMS=100..120` plays other seeds.

mod faults;
#[path = "../../../../archive/tests/archive/proxy.rs"]
pub mod proxy;

use std::ops::Range;
use std::thread;
use std::time::Duration;

use fastrand::Rng;

use self::faults::Stage;
use super::bank::{Bank, rows_of};
use super::place::{Place, lines_of, rows_in, time};
use super::{assert_exports, assert_same, back_up, health, replay};
use crate::harness::{Dev, Process, eventually};

const ROUNDS: usize = 12;
const ALARMS: [&str; 3] =
    ["has lost writes that it had not shipped", "leaves some writes out", "which begins anew"];

fn seeds() -> Range<u64> {
    let text = std::env::var("BACKUP_STORMS").unwrap_or("0..2".into());
    let (first, end) = text.split_once("..").expect("BACKUP_STORMS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

/// The commands that were begun during the faults.
#[derive(Default)]
struct Commands {
    /// Each with the last timestamp that was confirmed before it.
    nows: Vec<(u64, Process)>,
    /// Each with the last time that was printed before it.
    exports: Vec<(u64, Process)>,
    /// They may fail.
    others: Vec<Process>,
}

impl Commands {
    fn begin_some(&mut self, rng: &mut Rng, stage: &Stage, bank: &Bank) {
        let ended =
            self.nows.iter_mut().filter_map(|(_, now)| now.has_ended().then(|| printed(now)).flatten());
        self.exports.push((ended.max().unwrap_or(0), stage.spawn_reader("export")));
        let now = if rng.u8(..3) == 0 { "backup now --json --base" } else { "backup now --json" };
        self.nows.push((bank.acknowledged(), stage.dev.spawn(now.split(' '))));
        self.others.extend(rng.bool().then(|| stage.spawn_reader("backup prune --keep 1h")));
        // Only the move to the one node without a replica is accepted.
        let (range, from) = (rng.u8(1..=3), rng.u8(1..=4));
        let moves = (1..=4).map(|to| format!("range move {range} --from n{from} --to n{to}"));
        self.others.extend(moves.map(|line| stage.dev.spawn(line.split(' '))));
    }

    fn have_ended(&mut self) -> bool {
        let timed = self.nows.iter_mut().chain(&mut self.exports).map(|(_, process)| process);
        timed.chain(&mut self.others).all(Process::has_ended)
    }
}

fn printed(now: &mut Process) -> Option<u64> {
    Some(now.wait())
        .filter(|ended| ended.code == Some(0))
        .map(|ended| time(&lines_of(&ended.stdout)[0]["at"]))
}

/// Follows the feed, and goes on from its last cursor whenever that has failed.
struct Consumer {
    feed: Process,
    start: String,
    lines: Vec<serde_json::Value>,
}

impl Consumer {
    fn go_on(&mut self, stage: &Stage, flags: &str) {
        let ended = self.feed.stop();
        assert!(!ended.stderr.contains("--acknowledge"), "{}", ended.stderr);
        self.lines.extend(lines_of(ended.stdout.rsplit_once('\n').unwrap_or_default().0));
        if let Some(line) = self.lines.last() {
            self.start = format!("--after {}", line["cursor"].as_str().unwrap());
        }
        self.feed = stage.spawn_reader(&format!("feed {}{flags}", self.start));
    }
}

fn storm(place: Place, seed: u64) {
    let (mut stage, rng) = (Stage::new(place, "--nodes 4 --zones 1 --ranges 3"), &mut Rng::with_seed(seed));
    eventually("the nodes serve", || (stage.dev.run("scan").code == Some(0)).then_some(()));
    let (mut bank, mut commands) = (Bank::open(&stage.dev), Commands::default());
    let first = back_up(&stage.dev, &bank, &format!("start --to {} --tick 30ms", stage.place.url));
    let start = format!("--since {first}");
    let mut consumer = Consumer { feed: stage.spawn_reader(&format!("feed {start}")), start, lines: vec![] };
    for round in 0..ROUNDS {
        println!("seed {seed}, round {round}, after {}", bank.acknowledged());
        if rng.u8(..4) > 0 {
            stage.harm_archive(rng);
        }
        if rng.bool() {
            stage.harm_change_logs(rng);
        }
        commands.begin_some(rng, &stage, &bank);
        thread::sleep(Duration::from_millis(rng.u64(..1500)));
        if rng.u8(..3) == 0 {
            stage.harm_a_node(rng);
        }
        thread::sleep(Duration::from_millis(rng.u64(..1500)));
        stage.calm();
        if consumer.feed.has_ended() {
            consumer.go_on(&stage, "");
        }
    }
    // A node may still end of a fault that is over.
    commands.nows.push((bank.acknowledged(), stage.dev.spawn(["backup", "now", "--json"])));
    eventually("the commands end", || {
        stage.calm();
        commands.have_ended().then_some(())
    });
    bank.close();
    let last = back_up(&stage.dev, &bank, "now");
    eventually("no node reports a failure", || {
        health(&stage.dev)["failures"].as_object()?.is_empty().then_some(())
    });
    back_up(&stage.dev, &bank, "stop");

    let mut times = vec![first, last];
    for (confirmed, now) in &mut commands.nows {
        times.extend(printed(now).inspect(|at| assert!(at > confirmed)));
    }
    assert!(times.len() > ROUNDS / 2, "few commands have printed a time");
    assert_exports(&stage.place, &bank, times.iter().copied());
    for (printed, export) in &mut commands.exports {
        let Some(ended) = Some(export.wait()).filter(|ended| ended.code == Some(0)) else { continue };
        let at =
            ended.stderr.split("exporting at ").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap();
        assert!(at >= *printed, "an export has taken {at} for the newest time, after {printed}");
        assert_same(&rows_in(&ended.stdout), &bank.cut(at), at);
    }

    let logs = stage.logs();
    assert_eq!(logs.lines().find(|line| ALARMS.iter().any(|alarm| line.contains(alarm))), None);
    assert!(stage.place.window().contains(&first));
    consumer.go_on(&stage, &format!(" --until {last}"));
    consumer.lines.extend(lines_of(&consumer.feed.wait().succeeds()));
    let mut mirror = bank.cut(first);
    replay(&mut mirror, &consumer.lines);
    assert_same(&mirror, &bank.cut(last), last);

    let at = rng.choice(times).unwrap();
    let options = format!("--nodes 3 --restore {} --at {at}", stage.place.url);
    assert_same(&rows_of(&Dev::start_with(&options, &stage.place.variables()).address()), &bank.cut(at), at);
}

#[test]
fn every_printed_time_outlasts_a_storm_over_a_bucket() {
    seeds().for_each(|seed| storm(Place::bucket(), seed));
}

#[test]
fn every_printed_time_outlasts_a_storm_over_a_folder() {
    seeds().for_each(|seed| storm(Place::folder(), seed));
}
