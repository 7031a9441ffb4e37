//! If a sample fails, an encoding has changed, and stored data or a peer could no longer be read. Undo that change.
//! Only after a mere renaming may the second column of a sample be changed to match.

use std::collections::BTreeSet;

use tessera_formats::{FILES, Form, all_samples, samples};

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
    assert!(
        missing.is_empty(),
        "run `cargo run --release -p tessera-formats >> testing/formats/samples/v9.txt` for {missing:#?}"
    );
}

#[test]
fn a_released_version_gains_no_form() {
    let [v7, v8, _] = FILES.map(|(_, file)| samples(file).count());
    assert_eq!([v7, v8], [625, 207], "a new form belongs to the newest version");
}
