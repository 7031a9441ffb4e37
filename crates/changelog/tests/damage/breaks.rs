//! Adds pass each other before a break and after it, and the frames end anywhere.

use tessera_model::CopyId;
use tessera_model::codec::{put_signed, put_string};

use super::*;

const END: u64 = 30;

/// A replica's row. The add of the time N adds 2 to the power of N.
#[derive(Default)]
struct Row {
    sum: i64,
    at: u64,
}

impl Row {
    fn add(&mut self, at: u64) -> StoreEdit {
        const TALLY: u8 = 9;
        const PASSED_TALLY: u8 = 25;
        *self = Self { sum: self.sum + (1 << at), at: self.at.max(at) };
        let (version, kind) = (|at| write(at).0.to_bytes(), if self.at > at { PASSED_TALLY } else { TALLY });
        let mut bytes = [&[0][..], &version(at), &[kind]].concat();
        put_string(&mut bytes, b"k");
        put_string(&mut bytes, &Value::from(self.sum));
        put_signed(&mut bytes, 1 << at);
        bytes.extend((self.at > at).then(|| version(self.at)).into_iter().flatten());
        StoreEdit::Write(postcard::from_bytes(&postcard::to_stdvec(&bytes).unwrap()).unwrap())
    }
}

fn mark(resolved: u64, unwritten: u64) -> StoreEdit {
    let [resolved, unwritten, resumed] = [resolved, unwritten, 0].map(Timestamp);
    StoreEdit::Resolved(Epoch(1), Mark { span: Span::data(), resolved, unwritten, resumed }.into())
}

#[test]
fn adds_get_their_serial_sums_when_their_range_leaves_and_comes_back() {
    for seed in 0..3000 {
        let rng = &mut Rng::with_seed(seed);
        // The copy has nothing from `unwritten` on, and only some of what comes before.
        let whole_until = rng.u64(5..END - 5);
        let unwritten = rng.u64(1..=whole_until);
        let mut first = Vec::from_iter((1..END).filter(|&at| at < whole_until || rng.bool()));
        let (copied, mut second): (Vec<_>, _) = (1..END).partition(|&at| at < unwritten && rng.bool());
        rng.shuffle(&mut first);
        rng.shuffle(&mut second);
        let (mut edits, mut old, mut new) = (vec![mark(1, 1)], Row::default(), Row::default());
        edits.extend(first.into_iter().map(|at| old.add(at)));
        edits.extend([mark(whole_until, END), StoreEdit::Clear(Span::data())]);
        copied.into_iter().for_each(|at| _ = new.add(at));
        edits.extend([StoreEdit::Install(CopyId(1), Span::data()), mark(1, unwritten)]);
        edits.extend(second.into_iter().map(|at| new.add(at)).chain([mark(END, END)]));

        let (files, frames_in_ten) = (MemoryFiles::default(), rng.u8(..=10));
        let log = Changelog::open(files.clone(), BUDGET * 16).unwrap();
        let batches = edits.chunk_by(|_, next| !matches!(next, StoreEdit::Install(..)) && rng.bool());
        for (length, position) in Vec::from_iter(batches.map(<[_]>::len)).into_iter().zip(1..) {
            _ = log.append(
                &StoreBatch { position: Position(position), edits: edits.drain(..length).collect() },
                || None,
            );
            if rng.u8(..10) < frames_in_ten {
                log.write();
            }
        }
        log.write();
        let (archived, left_to_others, tick) =
            (Regions::default(), Regions::default(), Duration::from_secs(1));
        let order = Order {
            archive: Epoch(1),
            tick,
            archived,
            left_to_others,
            bytes: u64::MAX,
            stage: Default::default(),
        };
        for log in [log, Changelog::open(files, BUDGET * 16).unwrap()] {
            let slices = log.slices(&order, tick, |_, _| Err(())).unwrap().slices;
            let sums = slices[0].writes.to_vec().into_iter().map(|(.., sum)| sum.unwrap().integer().unwrap());
            assert!(sums.eq((1..END).map(|at| (2 << at) - 2)), "seed {seed}");
        }
    }
}
