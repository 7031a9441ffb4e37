//! Brings the samples of the newest version up to date: it drops those whose forms have changed, and adds the missing ones.
//!
//! It puts the tag of a missing variant into a known sample, followed by arbitrary bytes, until that can be decoded.
//! Any arguments are files of further samples to start from, whose second column is ignored. Those are the only way to a form
//! within a body or writes.

use std::collections::BTreeMap;
use std::{env, fs};

use fastrand::Rng;
use tessera_formats::{FILES, Form, FormId, Root, samples};

const TRIES: usize = 100_000;

/// Where a form was met.
#[derive(Clone)]
struct Find {
    root: Root,
    form: Form,
    bytes: Vec<u8>,
}

/// The shortest of each, apart for those that lie within packed bytes, which are another encoding.
#[derive(Default)]
struct Finds(BTreeMap<(FormId, bool), Find>);

impl Finds {
    fn add(&mut self, root: Root, bytes: &[u8]) {
        let Some((forms, bytes)) = root.read(bytes).and_then(|(_, encoded)| root.read(&encoded)) else {
            return;
        };
        for form in forms {
            let key = (form.id(), form.bytes.is_empty());
            if self.0.get(&key).is_none_or(|known| bytes.len() < known.bytes.len()) {
                self.0.insert(key, Find { root, form, bytes: bytes.clone() });
            }
        }
    }

    fn has(&self, form: &Form) -> bool {
        self.0.contains_key(&(form.id(), false))
    }

    fn search(&mut self, Find { root, form, bytes }: &Find, rng: &mut Rng) {
        let known: Vec<_> =
            self.0.values().map(|find| find.bytes[find.form.bytes.clone()].to_vec()).collect();
        for _ in 0..TRIES {
            if self.has(form) {
                return;
            }
            let mut filling = vec![form.id().2 as u8];
            let (most, pieces) = (rng.u8(1..8), 1 << rng.u8(..7));
            for _ in 0..rng.u8(..=pieces) {
                match rng.u8(..pieces + 2) {
                    0 => filling.extend(&known[rng.usize(..known.len())]),
                    // A timestamp or an attempt's id, behind its length.
                    1 => filling.extend(if rng.bool() { &[8; 9][..] } else { &[16; 17] }),
                    _ => filling.push(rng.u8(..=most)),
                }
            }
            self.add(*root, &[&bytes[..form.bytes.start], &filling, &bytes[form.bytes.end..]].concat());
        }
    }
}

fn main() {
    let (mut finds, rng) = (Finds::default(), &mut Rng::with_seed(0));
    let [released @ .., (newest, file)] = FILES;
    let mut lines: Vec<_> =
        file.lines().filter(|line| samples(line).all(|it| it.is_intact())).map(String::from).collect();
    for file in released.map(|(_, file)| file).into_iter().chain(lines.iter().map(String::as_str)) {
        samples(file).for_each(|sample| finds.add(sample.root, &sample.bytes));
    }
    let sampled: Vec<_> = finds.0.keys().copied().collect();
    for path in env::args().skip(1) {
        let file = fs::read_to_string(&path).unwrap_or_else(|error| panic!("{path}: {error}"));
        samples(&file).for_each(|sample| finds.add(sample.root, &sample.bytes));
    }
    let mut found = 0;
    while std::mem::replace(&mut found, finds.0.len()) < finds.0.len() {
        for find in Vec::from_iter(finds.0.values().filter(|find| !find.form.bytes.is_empty()).cloned()) {
            for form in find.form.alternatives() {
                if !finds.has(&form) {
                    finds.search(&Find { form, ..find.clone() }, rng);
                }
            }
        }
    }
    for (_, Find { root, form, bytes }) in finds.0.iter().filter(|(key, _)| !sampled.contains(key)) {
        println!("added {form}");
        lines.push(format!("{root} {form} {}", hex::encode(bytes)));
    }
    let path = format!("{}/samples/v{newest}.txt", env!("CARGO_MANIFEST_DIR"));
    fs::write(&path, lines.join("\n") + "\n").unwrap_or_else(|error| panic!("{path}: {error}"));
}
