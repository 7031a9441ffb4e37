//! A random history of transactions, what running them one at a time gives, and what nodes might ship of it.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use tessera_archive::*;
use tessera_model::{Cell, Expiry, Key, RequestId, Row, Span, Timestamp, Uuid, Value, Version};

use crate::support::*;

pub const START: u64 = 10;
pub const END: u64 = 420;

pub struct History {
    pub rng: Rng,
    /// In the order of versions and cells.
    writes: Vec<Write>,
}

pub fn key(rng: &mut Rng) -> Key {
    Key::new((0..rng.usize(..4)).map(|_| [0, b'a', b'b', 0xFE][rng.usize(..4)]).collect::<Vec<_>>())
}

/// Spans that cover all keys.
pub fn split(rng: &mut Rng) -> Vec<Span> {
    let Span { start, end } = Span::data();
    let edges =
        Vec::from_iter((0..rng.usize(..5)).map(|_| key(rng)).chain([start, end]).collect::<BTreeSet<_>>());
    edges.windows(2).map(|pair| Span { start: pair[0].clone(), end: pair[1].clone() }).collect()
}

fn outcome(rng: &mut Rng) -> Cell {
    Cell::Outcome(RequestId { home: key(rng), uuid: Uuid(rng.u128(..).to_be_bytes()) })
}

impl History {
    pub fn new(seed: u64) -> Self {
        let (mut rng, mut writes) = (Rng::with_seed(seed), BTreeMap::new());
        for number in 0..300 {
            let version = version(rng.u64(1..END), number);
            for _ in 0..rng.usize(..4) {
                let value = (rng.u8(..5) > 0).then(|| Value::new(number.to_string().repeat(rng.usize(..20))));
                writes.insert((version, Cell::Value(key(&mut rng))), value);
            }
            if rng.u8(..10) > 0 {
                writes.insert((version, outcome(&mut rng)), Some(Value::new(format!("outcome {number}"))));
            }
        }
        let writes = writes.into_iter().map(|((version, cell), value)| {
            let has_lifetime = matches!(cell, Cell::Value(_)) && value.is_some() && version.at.0 % 3 == 0;
            let expiry =
                Expiry::from_unix_ms(if has_lifetime { 1_800_000_000_000 + version.at.0 } else { 0 });
            Write { version, cell, value, expiry }
        });
        Self { rng, writes: writes.collect() }
    }

    pub fn cut(&self, span: &Span, at: u64) -> Vec<(Cell, Row)> {
        let writes = self.writes.iter().filter(|it| it.version.at.0 < at && span.contains(it.cell.key()));
        let mut rows = rows_after(writes);
        let outcomes = rows.iter_mut().filter(|(cell, _)| matches!(cell, Cell::Outcome(_)));
        outcomes.for_each(|(_, row)| row.version = Version::default());
        rows
    }

    pub fn feed(&self, after: Cursor) -> Vec<Transaction> {
        let all = self.writes.chunk_by(|a, b| a.version == b.version).map(|writes| {
            let cursor = Cursor { cluster: CLUSTER, version: writes[0].version };
            let mut transaction = Transaction { cursor, outcome: None, writes: Vec::new() };
            for Write { cell, value, expiry, .. } in writes.iter().cloned() {
                match cell {
                    Cell::Value(key) => transaction.writes.push((key, value, expiry)),
                    Cell::Outcome(id) => transaction.outcome = Some((id, value.unwrap())),
                }
            }
            transaction
        });
        all.filter(|transaction| transaction.cursor > after).collect()
    }

    /// Objects that cover it all once. Ranges split and merge, and each is shipped at a pace of its own.
    pub fn slices(&mut self, archive: &Archive, length_max: u64) -> Vec<(Vec<Region>, Sealed)> {
        let (rng, mut regions, mut start) = (&mut self.rng, Vec::new(), START);
        while start < END {
            let end = END.min(start + rng.u64(1..200));
            for span in split(rng) {
                let mut from = start;
                while from < end {
                    let to =
                        end.min(from + rng.u64(1..=length_max)).min(archive.period_of(Timestamp(from)).end.0);
                    regions.push(Region { span: span.clone(), times: times(from..to) });
                    from = to;
                }
            }
            start = end;
        }
        regions.sort_by_key(|region| region.times.end);
        let period = |region: &Region| archive.period_of(region.times.start);
        let groups: Vec<_> = regions.chunk_by(|a, b| period(a) == period(b) && rng.bool()).collect();
        let objects = groups.into_iter().map(|regions| {
            let mut object = archive.slice_writer(node(rng.u32(..5)));
            for region @ Region { span, times } in regions {
                let inside = |it: &&Write| span.contains(it.cell.key()) && times.contains(&it.version.at);
                object.add(region.clone(), NEVER, self.writes.iter().filter(inside).cloned()).unwrap();
            }
            (regions.to_vec(), object.finish().unwrap())
        });
        objects.collect()
    }

    /// A base that is read within 40 of this time. Each part has some of the writes that were made meanwhile.
    pub fn base(&mut self, archive: &Archive, time: u64) {
        let rng = &mut self.rng;
        for whole in cells_of(&Span::data()) {
            let edges =
                (0..3).flat_map(|_| [Cell::Value(key(rng)), outcome(rng)]).filter(|it| whole.contains(it));
            let edges: BTreeSet<_> = edges.chain([whole.start.clone(), whole.end.clone()]).collect();
            for (start, end) in edges.iter().zip(edges.iter().skip(1)) {
                let from = Timestamp(time + rng.u64(..20));
                let to = Timestamp(from.0 + rng.u64(..20));
                let writes = self.writes.iter().filter(|it| (start..end).contains(&&it.cell));
                let rows =
                    rows_after(writes.filter(|it| it.version.at < from || it.version.at < to && rng.bool()));
                let mut part = archive.part_writer(node(rng.u32(..5)), start.clone(), from);
                rows.into_iter().for_each(|(cell, row)| part.push(cell, &row).unwrap());
                store(
                    archive,
                    part.finish(PartEnd { cell: end.clone(), to, resumed: NEVER, horizon: NEVER }),
                );
            }
        }
    }
}

fn rows_after<'a>(writes: impl Iterator<Item = &'a Write>) -> Vec<(Cell, Row)> {
    let last: BTreeMap<_, _> = writes.map(|write| (&write.cell, write)).collect();
    last.into_values().filter(|write| write.value.is_some()).map(row).collect()
}

/// `ARCHIVE_SEEDS` asks for more.
pub fn each_seed(test: impl Fn(u64)) {
    for seed in 0..std::env::var("ARCHIVE_SEEDS").map_or(15, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        test(seed);
    }
}
