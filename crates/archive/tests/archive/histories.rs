//! Random histories, shipped twice over, in any order, and with objects lost.

use tessera_archive::*;
use tessera_model::{Cell, Span, Timestamp};

use crate::model::{END, History, START, each_seed, key, split};
use crate::support::*;

fn rows(cut: Result<Cut>) -> Vec<(Cell, tessera_model::Row)> {
    cut.unwrap().map(Result::unwrap).collect()
}

fn check_cuts(archive: &Archive, history: &mut History, first: u64) {
    for at in [first, history.rng.u64(first..END), END] {
        assert_eq!(cut(archive, at).unwrap(), history.cut(&Span::data(), at));
    }
    let (spans, at) = (split(&mut history.rng), history.rng.u64(first..=END));
    for (span, planned) in spans.iter().zip(archive.plan(&spans, Timestamp(at)).unwrap()) {
        let mut expected = history.cut(span, at);
        assert_eq!(rows(archive.cut(span, Timestamp(at))), expected);
        assert_eq!(rows(archive.planned_cut(planned.note)), expected);
        expected.retain(|(cell, _)| matches!(cell, Cell::Value(_)));
        assert_eq!(rows(archive.cut_of_values(span, Timestamp(at))), expected);
    }
}

fn check_feeds(archive: &Archive, history: &mut History, first: u64) {
    let whole = history.feed(since(first));
    assert_eq!(feed(archive, first).unwrap(), whole);

    let after: Cursor = whole[history.rng.usize(..whole.len() / 2)].cursor.to_string().parse().unwrap();
    let read = |options| drain(&mut archive.feed(after, options).unwrap()).unwrap().0;
    let parts = [0, 1].map(|part| read(FeedOptions { part, parts: 2, ..FeedOptions::default() }));
    assert!(parts.iter().all(|part| !part.is_empty() && part.is_sorted_by_key(|it| it.cursor)));
    let (mut joined, mut expected) = (parts.concat(), history.feed(after));
    joined.sort_by_key(|transaction| transaction.cursor);
    assert_eq!(joined, expected);

    let prefix = key(&mut history.rng);
    expected.retain_mut(|it| {
        it.writes.retain(|(key, ..)| key.starts_with(&prefix));
        !it.writes.is_empty() || it.outcome.as_ref().is_some_and(|(id, _)| id.home.starts_with(&prefix))
    });
    assert_eq!(read(FeedOptions { prefixes: vec![prefix], ..FeedOptions::default() }), expected);
}

/// From the first slice to a pruned archive.
pub fn check_incarnation(archive: &Archive, seed: u64) {
    let history = &mut History::new(seed);
    let mut objects: Vec<_> =
        [25, 300].into_iter().flat_map(|length| history.slices(archive, length)).collect();
    objects.sort_by_cached_key(|(regions, _)| regions[0].times.end.0 + history.rng.u64(..120));
    let (mut follower, mut followed) =
        (archive.feed(since(START), FeedOptions::default()).unwrap(), Vec::new());
    for batch in objects.chunks_mut(5) {
        batch.iter_mut().for_each(|(_, object)| archive.put(object).unwrap());
        archive.put(&mut batch[0].1).unwrap();
        followed.extend(drain(&mut follower).unwrap().0);
    }
    assert_eq!(followed, history.feed(since(START)));

    [START, 130, 150, 300].into_iter().for_each(|time| history.base(archive, time));
    let mut check = |first_max| {
        let [window] = restorable(archive).try_into().unwrap();
        assert!(*window.start() <= first_max && *window.end() == END, "{window:?}");
        assert!(cut(archive, window.start() - 1).is_err() && cut(archive, END + 1).is_err());
        assert_eq!(problems(archive), [""; 0]);
        check_cuts(archive, history, *window.start());
        check_feeds(archive, history, *window.start());
    };
    check(START + 40);
    assert!(archive.prune_repeats(times(0..300)).unwrap().objects > 0);
    check(START + 40);
    for keep_from in [130 + seed % 60, 340] {
        archive.prune(Timestamp(keep_from)).unwrap();
        check(keep_from);
        assert_eq!(archive.prune(Timestamp(keep_from)).unwrap(), Pruned::default());
    }
    fails_with(feed(archive, START), &["pruned"]);
    fails_with(cut(archive, 200), &["pruned"]);
}

#[test]
fn every_reader_matches_a_serial_run() {
    each_seed(|seed| {
        let (folder, archive) = fresh();
        check_incarnation(&archive, seed);
        let left = [files(&folder.path().join("slices")), files(&folder.path().join("bases"))].concat();
        assert!(left.iter().all(|path| *path.file_name().unwrap() >= *format!("{:020}", 300)), "{left:?}");
    });
}

#[test]
fn with_objects_lost_the_windows_are_exactly_the_times_that_have_a_cut() {
    each_seed(|seed| {
        let ((_folder, archive), mut history) = (fresh(), History::new(seed));
        let mut lost = Vec::new();
        for (regions, mut object) in history.slices(&archive, 60) {
            if history.rng.u8(..12) == 0 { lost.extend(regions) } else { archive.put(&mut object).unwrap() }
        }
        [START, 150, 290].into_iter().for_each(|time| history.base(&archive, time));

        let windows = restorable(&archive);
        let edges = windows.iter().flat_map(|it| [it.start() - 1, *it.start(), *it.end(), it.end() + 1]);
        for at in edges.chain((0..END).step_by(23)) {
            match (cut(&archive, at), windows.iter().any(|window| window.contains(&at))) {
                (Ok(rows), true) => assert_eq!(rows, history.cut(&Span::data(), at)),
                (Err(Error::Gap(_)), false) => {}
                (result, _) => panic!("at {at}, with {windows:?}: {:?}", result.err()),
            }
        }
        let was_lost = |Gap { region, .. }: &Gap| {
            lost.iter()
                .any(|it| it.span.contains(&region.span.start) && it.times.contains(&region.times.start))
        };
        assert!(archive.windows().unwrap().gaps.iter().all(was_lost));

        let first = lost.iter().map(|region| region.times.start).min().unwrap_or(Timestamp(END));
        let (given, gap) = drain(&mut archive.feed(since(START), FeedOptions::default()).unwrap()).unwrap();
        let mut expected = history.feed(since(START));
        expected.retain(|transaction| transaction.cursor.version.at < first);
        assert_eq!((given, gap.region.times.start), (expected, first));
        assert!(lost.is_empty() || was_lost(&gap));
    });
}

#[test]
fn a_false_slice_of_any_shape_stops_every_reader() {
    each_seed(|seed| {
        let ((folder, archive), mut history) = (fresh(), History::new(seed));
        history.slices(&archive, 40).iter_mut().for_each(|(_, object)| archive.put(object).unwrap());
        history.base(&archive, START);
        let rng = &mut history.rng;
        let (spans, from) = (split(rng), rng.u64(200..300));
        let region = Region { span: rng.choice(spans).unwrap(), times: times(from..rng.u64(from + 1..=300)) };
        let cell = Cell::Value(region.span.start.clone());
        let name = ship(&archive, 99, region, &[Write { cell, ..put(from, "", "made up") }]);

        let words = &[&name, "node 99, epoch 3, map 0000000000000abc", "disagree"];
        fails_with(cut(&archive, END), words);
        fails_with(feed(&archive, START), words);
        fails_with(archive.plan(&[Span::data()], Timestamp(END)), words);
        fails_with(archive.windows(), words);
        fails_with(archive.prune(Timestamp(END)), words);
        assert!(problems(&archive)[0].contains(&name));

        std::fs::remove_file(folder.path().join(name)).unwrap();
        assert_eq!(cut(&archive, END).unwrap(), history.cut(&Span::data(), END));
    });
}
