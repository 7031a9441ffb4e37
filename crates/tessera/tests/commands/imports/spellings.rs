//! Files as people and other databases write them.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::json;

use super::{Place, line};
use crate::backups::place::rows_in;
use crate::data::in_utf16;

const FIRST_VERSION: &str = "000000000000000100000000000000000000000000000000";

/// The keys and values that the file is taken for.
#[track_caller]
fn read(file: impl AsRef<[u8]>) -> Vec<(String, String)> {
    let place = Place::new();
    place.import(file).succeeds();
    let rows = rows_in(&place.run("export").succeeds());
    assert!(rows.values().all(|(_, version)| version == FIRST_VERSION));
    rows.into_iter().map(|(key, (value, _))| (key, value)).collect()
}

#[test]
fn text_stays_text_in_each_encoding() {
    let rows = [("acct/zoë", "1000"), ("memo", " a\\x00 \"€\" 🙂\r\n"), ("none", "")];
    let lines = rows.map(|(key, value)| json!({"key_text": key, "value_text": value}).to_string());
    let file = lines.join("\r\n") + "\r\n";
    let marked = String::from_iter(lines.iter().map(|line| format!("\u{feff}{line}\n")));
    let saved = [
        file.clone().into(),
        marked.into(),
        in_utf16(&file, u16::to_le_bytes),
        in_utf16(&file, u16::to_be_bytes),
    ];
    for file in saved {
        assert_eq!(read(file), rows.map(|(key, value)| (key.into(), value.into())));
    }
    assert_eq!(read(r#"{"key":"YQ==","value_text":"1000"}"#), [("a".into(), "1000".into())]);
    let largest = "\u{1}".repeat(1 << 20);
    assert!(read(json!({"key_text": "a", "value_text": largest}).to_string()) == [("a".into(), largest)]);
}

#[test]
fn base64_may_be_wrapped() {
    for (end, length) in [("\n", 57), ("\n", 58), ("\r\n", 200)] {
        let (key, value) = ("k".repeat(length), "v".repeat(length));
        let wrap = |text: &str| {
            String::from_iter(text.as_bytes().chunks(57).map(|piece| BASE64_STANDARD.encode(piece) + end))
        };
        assert_eq!(read(json!({"key": wrap(&key), "value": wrap(&value)}).to_string()), [(key, value)]);
    }
}

#[test]
fn the_first_rows_are_shown_as_they_were_read_unless_an_export_wrote_them() {
    let place = Place::new();
    let rows = [r#"{"key":"YQ==","value":"1000"}"#, "", r#"{"key_text":"b","value_text":"1000"}"#];
    let ended =
        place.import([&rows.join("\n"), &*line("c", "x".repeat(61), 1), &line("d", "", 1)].join("\n"));
    let expected = [
        r#"line 1 is read as the key "a" with the value "\xd7M4"; if plain text was meant, give it as `key_text` and `value_text`"#,
        r#"line 3 is read as the key "b" with the value "1000""#,
        &format!(r#"line 4 is read as the key "c" with the value "{}"... (61 bytes)"#, "x".repeat(60)),
    ];
    assert_eq!(Vec::from_iter(ended.stderr.lines()), expected);
    assert_eq!(Place::new().import(place.run("export").stdout).stderr, "");
}

#[test]
fn a_file_that_cannot_be_read_is_refused_with_the_cause() {
    let (place, row) = (Place::new(), r#"{"key_text":"a","value_text":"b"}"#);
    for (file, reason) in [
        (&b"{\"key_text\":\"zo\xeb\",\"value_text\":\"\"}"[..], "not text in UTF-8"),
        (b"\x1f\x8b\x08\0\0\0", "unpack it if it is compressed"),
        (&in_utf16(row, u16::to_le_bytes)[2..], "UTF-16 without a byte order mark"),
        (format!("{row}\r{row}\r").as_bytes(), "carriage return (CR)"),
        (format!("{row}\r").repeat(300_000).as_bytes(), "carriage return (CR)"),
        (b"{\n  \"key\": \"YQ==\",\n  \"value\": \"\"\n}\n", "`jq` without -c"),
        (format!("[{row}]").as_bytes(), "one JSON object"),
        (br#"{"key":"YQ==","value":"100"}"#, "give plain text as `value_text`"),
        (br#"{"key":"YQ==","value":"","value_text":""}"#, "both `value` and `value_text`"),
        (br#"{"key_text":"a","value_text":1000}"#, "expected a string"),
        (br#"{"key_text":"a","value_text":null}"#, "missing field `value`"),
        (br#"{"export":{"at":"1"},"key":"YQ==","value":""}"#, "has other fields beside it"),
        (br#"{"outcome":{"home_key":"YQ==","uuid":"01a2ce8b-d400-7c3e-9b1f-5d0c8e6a4f21","record":"AAcB"}}"#, "outcome is damaged"),
    ] {
        place.import(file).fails(2, reason);
    }
}

#[test]
fn damaged_utf16_is_refused_with_its_line() {
    let rows =
        "{\"key_text\":\"a\",\"value_text\":\"\"}\n{\"key_text\":\"b\u{1f600}\",\"value_text\":\"\"}\n";
    for order in [u16::to_le_bytes, u16::to_be_bytes] {
        let whole = in_utf16(rows, order);
        for lost in [0xD83D, 0xDE00].map(order) {
            let file = Vec::from_iter(whole.chunks(2).filter(|unit| *unit != lost).flatten().copied());
            Place::new().import(file).fails(2, "line 2: it is not text in UTF-8, nor in UTF-16");
        }
        Place::new().import(&whole[..whole.len() - 1]).fails(2, "cut short within a character");
    }
}

#[test]
fn an_expiry_is_any_whole_number() {
    let row = |ms: &str| format!(r#"{{"key_text":"a","value_text":"","expires_unix_ms":{ms}}}"#);
    for ms in ["4807383135123", "4807383135123.0", "4807383135123.000000", "4.807383135123e12"] {
        let place = Place::new();
        place.import(row(ms)).succeeds();
        assert!(place.run("export").succeeds().contains(r#""expires_unix_ms":4807383135123}"#), "{ms}");
    }
    for ms in ["4807383135123.5", "-1", r#""4807383135123""#] {
        Place::new().import(row(ms)).fails(2, "`expires_unix_ms` must be a whole number");
    }
}
