//! The proofs with which tests end. A mistake in the seals' accounting would strike all replicas alike.
#![allow(dead_code, reason = "each program of tests uses a part")]

use tessera_format::disk::{Completion, ReadWork};
use tessera_model::{CopyId, Span};
use tessera_store::{Error, Proof, Store};

pub fn prove(store: &Store, mut spans: Vec<Span>) -> Result<Proof, Error> {
    let mut all = Proof::default();
    while !spans.is_empty() {
        let Proof { broken, unsealed, rest } = store.prove(spans)?;
        all.broken.extend(broken);
        all.unsealed.extend(unsealed);
        spans = rest;
    }
    Ok(all)
}

pub fn prove_all(store: &Store) -> Result<Proof, Error> {
    let all = Span { start: Span::data().start, end: Span::system().end };
    prove(store, vec![all.listing(), all])
}

/// Proves the seals that it has, seeds the others, and proves those. Returns the spans that stay unsealed.
#[track_caller]
pub fn try_all(store: &Store) -> Result<Vec<Span>, Error> {
    assert_eq!(prove_all(store)?.broken, [], "a false alarm");
    assert_eq!(store.tend_seals(|| true)?, [], "a false alarm in a cut");
    let proof = prove_all(store)?;
    assert_eq!(proof.broken, [], "a false alarm after seeding");
    Ok(proof.unsealed)
}

#[track_caller]
pub fn assert_all_hold(store: &Store) {
    assert_eq!(try_all(store).unwrap(), [], "these stay unsealed");
}

/// For a store that may have lost rows, or have damage that nothing has read yet.
#[track_caller]
pub fn assert_none_is_broken(store: &Store) {
    if !std::thread::panicking() {
        _ = try_all(store);
    }
}

/// The key's stretch fails its proof, and so does a copy.
#[track_caller]
pub fn assert_is_found(store: &Store, key: &[u8]) {
    let (copy, span) = (CopyId(1), Span::data());
    let chunk = store.read(ReadWork::Chunk {
        copy,
        span,
        cursor: None,
        bytes: 1 << 20,
        omission: None,
        proves: true,
    });
    let Ok(Completion::Broken(Some(_), broken)) = chunk else { panic!("the copy has ended in {chunk:?}") };
    assert!(broken.iter().any(|span| span.contains(key)));
    assert_eq!(prove(store, vec![Span::only(key)]).unwrap().broken.len(), 1);
}
