//! If a sample fails, an encoding has changed, and stored data or a peer could no longer be read. Undo that change.
//! Only after a mere renaming may the second column of a sample be changed to match.

use std::collections::BTreeSet;

use tessera_formats::{Form, V7, V8, samples};

#[test]
fn every_sample_holds_its_form_and_is_encoded_as_it_was() {
    for sample in samples(V7).chain(samples(V8)) {
        let (forms, encoded) = sample.read();
        assert!(forms.iter().any(|form| form.to_string() == sample.form), "{} has changed", sample.form);
        assert_eq!(hex::encode(encoded), hex::encode(&sample.bytes), "{}", sample.form);
    }
}

#[test]
fn every_variant_has_a_sample() {
    let forms: Vec<_> = samples(V7).chain(samples(V8)).flat_map(|sample| sample.read().0).collect();
    let sampled: BTreeSet<_> = forms.iter().map(Form::id).collect();
    let missing = forms.iter().flat_map(Form::alternatives).filter(|form| !sampled.contains(&form.id()));
    let missing: BTreeSet<_> = missing.map(|form| format!("{form} of {}", form.owner)).collect();
    assert!(
        missing.is_empty(),
        "run `cargo run --release -p tessera-formats >> testing/formats/samples/v8.txt` for {missing:#?}"
    );
}
