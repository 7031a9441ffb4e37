//! If a sample fails, an encoding has changed, and stored data or a peer could no longer be read. Undo that change.
//! Only after a mere renaming may the second column of a sample be changed to match.
//! The forms of a version that is not yet released may change: `cargo run --release -p tessera-formats` renews their samples.

use std::collections::BTreeSet;

use tessera_formats::{FILES, Form, all_samples, samples};
use xxhash_rust::xxh3::xxh3_64;

#[test]
fn every_sample_holds_its_form_and_is_encoded_as_it_was() {
    for sample in all_samples() {
        let (forms, encoded) = sample.read();
        assert!(forms.iter().any(|form| form.to_string() == sample.form), "{} has changed", sample.form);
        assert_eq!(hex::encode(encoded), hex::encode(&sample.bytes), "{}", sample.form);
    }
}

#[test]
fn every_variant_has_a_sample() {
    let forms: Vec<_> = all_samples().flat_map(|sample| sample.read().0).collect();
    let sampled: BTreeSet<_> = forms.iter().map(Form::id).collect();
    let missing = forms.iter().flat_map(Form::alternatives).filter(|form| !sampled.contains(&form.id()));
    let missing: BTreeSet<_> = missing.map(|form| format!("{form} of {}", form.owner)).collect();
    assert!(missing.is_empty(), "run `cargo run --release -p tessera-formats` for {missing:#?}");
}

#[test]
fn the_samples_of_a_released_version_never_change() {
    let [released @ .., _] = FILES.map(|(_, file)| {
        let bytes = Vec::from_iter(samples(file).flat_map(|sample| sample.bytes));
        (samples(file).count(), xxh3_64(&bytes))
    });
    assert_eq!(
        released,
        [
            (625, 8788226893755826120),
            (207, 4776993488120931879),
            (66, 748719033356800877),
            (124, 11743752380755323896)
        ],
        "a new form belongs to the newest version"
    );
}
