//! Short ways to write and read a small archive.

use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tempfile::TempDir;
use tessera_archive::*;
use tessera_model::{AttemptId, Cell, ClusterId, Epoch, Key, NodeId, Row, Span, Timestamp, Value, Version};

pub const CLUSTER: ClusterId = ClusterId(77);
pub const NEVER: Timestamp = Timestamp(0);

/// Blocks, periods and memory are tiny, so that small histories cross all their ends.
pub fn options() -> Options {
    let options = Options::new(|value| value.starts_with(b"outcome"));
    let (period, retry_for) = (Duration::from_nanos(100), Duration::ZERO);
    Options { variables: Vec::new(), sort_bytes: 12_000, block_bytes: 150, period, retry_for, ..options }
}

pub fn url(folder: &Path) -> String {
    format!("file://{}", folder.display())
}

/// In memory if the machine allows, since the tests sync thousands of files.
pub fn folder() -> TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}

pub fn fresh() -> (TempDir, Archive) {
    let folder = folder();
    let archive = Archive::create(&url(folder.path()), CLUSTER, options()).unwrap();
    (folder, archive)
}

pub fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let mut all: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect();
    all.sort();
    all
}

pub fn node(number: u32) -> Origin {
    Origin { writer: NodeId(number), epoch: Epoch(3), map_hash: 0xABC }
}

pub fn times(times: Range<u64>) -> Range<Timestamp> {
    Timestamp(times.start)..Timestamp(times.end)
}

pub fn all(between: Range<u64>) -> Region {
    Region { span: Span::data(), times: times(between) }
}

/// The keys below "m", and the others.
pub fn halves(between: Range<u64>) -> [Region; 2] {
    let Span { start, end } = Span::data();
    let spans = [Span { start, end: Key::new("m") }, Span { start: Key::new("m"), end }];
    spans.map(|span| Region { span, times: times(between.clone()) })
}

pub fn version(at: u64, number: u32) -> Version {
    Version { at: Timestamp(at), attempt: AttemptId { coordinator: NodeId(number), ..AttemptId::default() } }
}

pub fn put(at: u64, key: &str, value: &str) -> Write {
    Write {
        version: version(at, 1),
        cell: Cell::Value(Key::new(key)),
        value: Some(Value::new(value)),
        expiry: Default::default(),
    }
}

pub fn row(write: &Write) -> (Cell, Row) {
    (
        write.cell.clone(),
        Row { value: write.value.clone().unwrap(), version: write.version, expiry: write.expiry },
    )
}

pub fn store(archive: &Archive, sealed: Result<Sealed>) -> String {
    let mut sealed = sealed.unwrap();
    archive.put(&mut sealed).unwrap();
    sealed.name().into()
}

pub fn ship_resumed(archive: &Archive, writer: u32, region: Region, mark: u64, writes: &[Write]) -> String {
    let mut object = archive.slice_writer(node(writer));
    object.add(region, Timestamp(mark), writes.to_vec()).unwrap();
    store(archive, object.finish())
}

pub fn ship(archive: &Archive, writer: u32, region: Region, writes: &[Write]) -> String {
    ship_resumed(archive, writer, region, 0, writes)
}

/// A base of all keys, read in an instant.
#[derive(Clone, Copy, Default)]
pub struct Base {
    pub at: u64,
    pub writer: u32,
    pub resumed: u64,
    pub horizon: u64,
}

pub fn base(at: u64) -> Base {
    Base { at, ..Base::default() }
}

impl Base {
    pub fn write(self, archive: &Archive, rows: &[Write]) -> [String; 2] {
        let [to, resumed, horizon] = [self.at, self.resumed, self.horizon].map(Timestamp);
        cells_of(&Span::data()).map(|cells| {
            let mut part = archive.part_writer(node(self.writer), cells.start.clone(), to);
            for (cell, row) in rows.iter().filter(|write| cells.contains(&write.cell)).map(row) {
                part.push(cell, &row).unwrap();
            }
            store(archive, part.finish(PartEnd { cell: cells.end, to, resumed, horizon }))
        })
    }
}

pub fn cut(archive: &Archive, at: u64) -> Result<Vec<(Cell, Row)>> {
    archive.cut(&Span::data(), Timestamp(at))?.collect()
}

pub fn since(time: u64) -> Cursor {
    Cursor::since(CLUSTER, Timestamp(time))
}

/// All that the feed has for now, and what it then waits for.
pub fn drain(feed: &mut Feed) -> Result<(Vec<Transaction>, Gap)> {
    let (mut all, mut resolved) = (Vec::new(), NEVER);
    loop {
        match feed.poll()? {
            Event::Transaction(transaction) => {
                assert!(transaction.cursor.version.at >= resolved);
                all.push(transaction);
            }
            Event::Resolved(time, cursor) => {
                assert!(time > resolved && cursor == since(time.0));
                resolved = time;
            }
            Event::Waiting(wait) => return Ok((all, wait.gap)),
        }
    }
}

pub fn feed(archive: &Archive, time: u64) -> Result<Vec<Transaction>> {
    Ok(drain(&mut archive.feed(since(time), FeedOptions::default())?)?.0)
}

pub fn restorable(archive: &Archive) -> Vec<RangeInclusive<u64>> {
    archive.windows().unwrap().restorable.iter().map(|window| window.start().0..=window.end().0).collect()
}

pub fn problems(archive: &Archive) -> Vec<String> {
    archive.verify(drop).unwrap().problems.iter().map(Error::to_string).collect()
}

#[track_caller]
pub fn fails_with<T>(result: Result<T>, words: &[&str]) -> String {
    let error = result.err().unwrap_or_else(|| panic!("it should have failed with {words:?}"));
    let text = format!("{error} {error:?}");
    assert!(words.iter().all(|word| error.to_string().contains(word)), "{text} lacks one of {words:?}");
    text
}
