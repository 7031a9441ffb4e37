//! Admin calls that cluster version 9 has added. Commands and nodes of different releases exchange them, so their
//! encodings never change.

use prost::Message;
use tessera_api::pb;

const ARCHIVE: &[u8] = b"\x0a\x0b\x0a\x06s3://b\x10\xe8\x07";

fn archive() -> Option<pb::Archive> {
    Some(pb::Archive { url: "s3://b".into(), tick_ms: 1000 })
}

#[test]
fn a_probe_of_version_8_is_no_trial() {
    let old = [ARCHIVE, b"\x11\x07\0\0\0\0\0\0\0\x18\x01"].concat();
    let probe = |trial| pb::ProbeArchiveRequest { archive: archive(), nonce: 7, first: true, trial };
    assert_eq!(pb::ProbeArchiveRequest::decode(&old[..]).unwrap(), probe(false));
    assert_eq!(probe(true).encode_to_vec(), [&old[..], b"\x20\x01"].concat());
}

#[test]
fn the_request_to_confirm_a_cut_is_encoded_as_it_was() {
    let request = pb::ConfirmCutRequest { archive: archive(), at: 7, closes: true };
    assert_eq!(request.encode_to_vec(), [ARCHIVE, b"\x10\x07\x18\x01"].concat());
}

#[test]
fn the_search_for_writes_is_encoded_as_it_was() {
    assert_eq!(
        pb::FindWritesRequest { debtors: vec![3], reads_archive: true }.encode_to_vec(),
        b"\x0a\x01\x03\x10\x01"
    );
    let region = pb::Region { start: "a".into(), end: "b".into(), from: 1, to: 2 };
    let empty = || vec![pb::Region::default()];
    let found =
        pb::FindWritesResponse { secured: vec![region], expected: empty(), lacking: empty(), epoch: 7 };
    assert_eq!(found.encode_to_vec(), b"\x0a\x0a\x0a\x01a\x12\x01b\x18\x01\x20\x02\x12\0\x1a\0\x20\x07");
}
