//! `import`, `export` and `backup verify`, with no cluster.

use std::fs;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{Ended, tessera};

struct Place(TempDir);

impl Place {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn import(&self, lines: &str) -> Ended {
        fs::write(self.0.path().join("lines"), lines).unwrap();
        tessera(&format!("import {0}/lines --to file://{0}/archive --json", self.0.path().display()))
    }

    fn run(&self, line: &str) -> Ended {
        tessera(&format!("{line} --from file://{}/archive", self.0.path().display()))
    }
}

fn line(key: impl AsRef<[u8]>, value: impl AsRef<[u8]>, at: u64) -> String {
    let version = format!("{at:016x}{:032x}", 7);
    json!({"key": BASE64_STANDARD.encode(key), "value": BASE64_STANDARD.encode(value), "version": version})
        .to_string()
}

#[test]
fn an_export_gives_the_imported_lines_in_key_order_however_the_file_was_spelled() {
    let place = Place::new();
    let lines = [
        line("a", "", 5),
        line(b"a\xff", [0, 255], 9),
        line(b"a\xff\0", vec![1; 1 << 20], 6),
        line("b", "2", 7),
    ];
    let file = format!("\u{feff}{}\r\n\r\n{}\n  \n{}\n{}", lines[3], lines[1], lines[0], lines[2]);
    for _run in 0..2 {
        assert_eq!(place.import(&file).succeeds(), r#"{"at":"10","rows":4}"#);
    }
    let verified: Value = serde_json::from_str(&place.run("backup verify --json").succeeds()).unwrap();
    assert_eq!(verified, json!({"ok": true, "windows": [{"from": "10", "to": "10"}], "problems": []}));
    assert!(place.run("export").succeeds() == lines.join("\n"));
    assert!(place.run(r"export --prefix a\xff").succeeds() == lines[1..3].join("\n"));
    assert!(place.run("export --at 10 --after Yf8=").succeeds() == lines[2..].join("\n"));
    assert_eq!(place.run("export --at 10 --after Yg== --prefix a").succeeds(), "");
    place.run("export --at 9").fails(4, "no base");
    place.run("export --at 2027-01-08T00:00:00Z").fails(4, "lacks the writes");
    place.run("feed --since 3").fails(4, "no base");
    place.import(&lines[0]).fails(4, "belongs to cluster");
}

#[test]
fn a_bad_line_is_named_before_anything_is_written() {
    let place = Place::new();
    for (bad, reason) in [
        ("[1".into(), "line 3: "),
        (r#"{"key":"YQ=="}"#.into(), "line 3: missing field `value`"),
        (r#"{"key":"a b","value":""}"#.into(), "line 3: the key is not base64"),
        (r#"{"key":"Yg==","value":"","version":"01"}"#.into(), "line 3: the version is not"),
        (line("", "", 1), "is empty"),
        (line(b"\xffmap", "", 1), "reserved"),
        (line("b", vec![0; (1 << 20) + 1], 1), "line 3: the value has 1048577 bytes"),
        (line("b", "", u64::MAX), "line 3: the version lies in the future"),
        ("x".repeat(5 << 20), "line 3: it is longer"),
        (line("a", "other", 2), "line 3 has the same key as line 1"),
    ] {
        place.import(&format!("{}\n\n{bad}\n", line("a", "1", 1))).fails(2, reason);
        assert!(!place.0.path().join("archive").exists());
    }
}

#[test]
fn a_missing_or_damaged_archive_is_named_with_what_to_do() {
    let place = Place::new();
    for command in ["export", "feed", "backup verify", "backup prune --keep 1d"] {
        place.run(command).fails(3, "/archive; check the URL");
        tessera(&format!("{command} --from /an/archive")).fails(2, "file:///FOLDER or s3://BUCKET/PREFIX");
    }
    place.import(&format!(r#"{{"key":"YQ==","value":"{}"}}"#, "abcd".repeat(9))).succeeds();
    let parts = fs::read_dir(place.0.path().join("archive/bases")).unwrap().flatten();
    let part = parts.max_by_key(|part| part.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(part.path()).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(part.path(), bytes).unwrap();
    for command in ["export", "backup verify"] {
        place.run(command).fails(1, &format!("{} is damaged", part.file_name().display()));
    }
}
