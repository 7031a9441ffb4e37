//! `import`, `export` and `backup verify`.

mod paid_ids;
mod spellings;
mod whole;

use std::fs;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use tempfile::TempDir;
use tessera_client::{Client, Entry, RequestId, Scan, Transaction};
use tessera_model::Timestamp;
use tokio::runtime::Runtime;

use crate::backups::place::row_lines;
use crate::harness::{Dev, Ended, eventually, tessera};

struct Place(TempDir);

impl Place {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn import(&self, lines: impl AsRef<[u8]>) -> Ended {
        fs::write(self.0.path().join("lines"), lines).unwrap();
        tessera(&format!("import {0}/lines --to file://{0}/archive --json", self.0.path().display()))
    }

    fn run(&self, line: &str) -> Ended {
        tessera(&format!("{line} --from file://{}/archive", self.0.path().display()))
    }

    fn url(&self) -> String {
        format!("file://{}/archive", self.0.path().display())
    }

    #[track_caller]
    fn rows(&self, flags: &str) -> String {
        row_lines(&self.run(&format!("export{flags}")).succeeds())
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
    assert!(place.rows("") == lines.join("\n"));
    assert!(place.rows(r" --prefix a\xff") == lines[1..3].join("\n"));
    assert!(place.rows(" --at 10 --after Yf8=") == lines[2..].join("\n"));
    assert_eq!(place.rows(" --at 10 --after Yg== --prefix a"), "");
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
        ("x".repeat(8 << 20), "line 3: it is longer"),
        (line("a", "other", 2), "line 3 has the same key as line 1"),
    ] {
        place.import(format!("{}\n\n{bad}\n", line("a", "1", 1))).fails(2, reason);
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
    place.import(format!(r#"{{"key":"YQ==","value":"{}"}}"#, "abcd".repeat(9))).succeeds();
    let parts = fs::read_dir(place.0.path().join("archive/bases")).unwrap().flatten();
    let part = parts.max_by_key(|part| part.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(part.path()).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(part.path(), bytes).unwrap();
    for command in ["export", "backup verify"] {
        place.run(command).fails(1, &format!("{} is damaged", part.file_name().display()));
    }
}

#[test]
fn an_import_that_is_run_again_stores_only_the_parts_that_are_missing() {
    let place = Place::new();
    let noise = Vec::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(1 << 20));
    let lines = Vec::from_iter((0..40).map(|number| line([number], &noise, 5))).join("\n");
    place.import(&lines).succeeds();
    let parts = || {
        let mut parts = Vec::from_iter(fs::read_dir(place.0.path().join("archive/bases")).unwrap().flatten());
        parts.sort_by_key(|part| std::cmp::Reverse(part.metadata().unwrap().len()));
        Vec::from_iter(parts.iter().map(fs::DirEntry::path))
    };
    for stored in [2, 1] {
        let before = parts();
        before[stored..].iter().try_for_each(fs::remove_file).unwrap();
        place.run("export").fails(4, "no base");
        place.import(&lines).succeeds();
        assert_eq!((parts().len(), &parts()[..stored]), (3, &before[..stored]));
        assert!(place.rows("") == lines);
    }
}

#[test]
fn a_quiet_cluster_is_carried_over_whole_with_its_outcomes() {
    let (place, runtime, mut old) =
        (Place::new(), Runtime::new().unwrap(), Dev::start("--nodes 3 --ranges 12"));
    let url = format!("file://{}/archive", place.0.path().display());
    let import = format!("import --from-cluster {} --to {url}", old.address());
    let connect = |dev: &Dev| {
        let options =
            tessera_client::Options { timeout: std::time::Duration::from_secs(120), ..Default::default() };
        runtime.block_on(Client::connect_with([dev.address()], options)).unwrap()
    };
    let rows_of = |client: &Client| -> Vec<Entry> {
        let mut pages = client.scan(Scan::prefix(""));
        std::iter::from_fn(|| runtime.block_on(pages.next()).unwrap()).flatten().collect()
    };
    let (client, id) = (connect(&old), RequestId::new("paid"));
    let accounts = (0..100).map(|number| format!("acct/{number:02}000000"));
    let keys = Vec::from_iter(accounts.chain((0..9000).map(|number| format!("row/{number}"))));
    let small =
        keys.chunks(1000).map(|keys| keys.iter().fold(Transaction::new(), |all, key| all.put(key, key)));
    let large = (0..6).map(|number| Transaction::new().put([0xFE, number], vec![number; 1 << 20]));
    let payment = Transaction::new().add("paid", 1).put([0], "").put([0xFE; 4096], "last").id(id);
    for transaction in small.chain(large).chain([payment.clone()]) {
        assert!(runtime.block_on(client.transact(transaction)).unwrap().is_committed());
    }

    let writers = [(); 4].map(|()| {
        let client = client.clone();
        runtime.spawn(async move {
            while client
                .transact(Transaction::new().if_absent("stop").put("busy", ""))
                .await
                .unwrap()
                .is_committed()
            {}
        })
    });
    eventually("the writers are at work", || runtime.block_on(client.get("busy")).unwrap());
    // An import is right to succeed if the writers stall for all its length.
    let refused = eventually("a write falls within an import", || {
        _ = fs::remove_dir_all(place.0.path().join("archive"));
        Some(tessera(&import)).filter(|ended| ended.code != Some(0))
    });
    refused.fails(4, "stop all writers");
    assert!(!place.0.path().join("archive").exists());
    runtime.block_on(client.put("stop", "")).unwrap();
    runtime.block_on(futures_util::future::try_join_all(writers)).unwrap();

    assert_eq!(tessera(&import).succeeds(), "Imported 9111 rows.");
    let rows = rows_of(&client);
    old.stop();
    tessera(&import).fails(3, "cannot reach");
    let new = Dev::start(&format!("--nodes 3 --restore {url}"));
    let client = connect(&new);
    let resent = runtime.block_on(client.transact(payment)).unwrap();
    assert!(resent.is_committed() && resent.replayed, "{resent:?}");
    assert!(rows_of(&client) == rows);
    runtime.block_on(client.put("paid", "2")).unwrap();
}

#[test]
fn what_a_failed_export_leaves_is_not_imported() {
    let (place, copy) = (Place::new(), Place::new());
    let noise = Vec::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(100_000));
    place.import(Vec::from_iter((0..100).map(|number| line([number], &noise, 5))).join("\n")).succeeds();
    let parts = fs::read_dir(place.0.path().join("archive/bases")).unwrap().flatten();
    let part = parts.max_by_key(|part| part.metadata().unwrap().len()).unwrap().path();
    let mut bytes = fs::read(&part).unwrap();
    bytes[9_000_000] ^= 1;
    fs::write(part, bytes).unwrap();
    let export = place.run("export");
    assert!(export.code == Some(1) && export.stdout.lines().count() > 1);
    copy.import(&export.stdout).fails(2, "cut short");
    copy.import("").fails(2, "no rows");
    assert!(!copy.0.path().join("archive").exists());
}

#[test]
fn an_export_whose_file_cannot_grow_past_the_end_of_a_line_is_refused() {
    let (place, copy) = (Place::new(), Place::new());
    place.import([line("a", "1", 1), line("b", "2".repeat(300_000), 1)].join("\n")).succeeds();
    let (whole, folder) = (place.run("export").succeeds(), place.0.path().display());
    for bytes in whole.match_indices('\n').flat_map(|(line_end, _)| line_end - 2..line_end + 4) {
        let export = format!("{} export --from file://{folder}/archive", env!("CARGO_BIN_EXE_tessera"));
        let limited = format!("trap '' XFSZ; prlimit --fsize={bytes} {export} > {folder}/cut");
        let ended = std::process::Command::new("sh").args(["-c", &limited]).output().unwrap();
        assert_eq!(ended.status.code(), Some(1), "{ended:?}");
        copy.import(fs::read_to_string(format!("{folder}/cut")).unwrap()).fails(2, "cut short");
    }
}

#[test]
fn rows_that_were_written_while_the_clocks_were_ahead_are_imported_and_can_be_changed() {
    let (place, copy) = (Place::new(), Place::new());
    let ahead = std::time::UNIX_EPOCH.elapsed().unwrap() + std::time::Duration::from_hours(48);
    place.import(line("alice", "100", ahead.as_nanos() as u64)).succeeds();
    // These lines have no outcomes, and ids of two days hence may have been paid.
    let dev = Dev::start(&format!("--nodes 3 --restore {} --force", place.url()));
    assert_eq!(dev.run("get alice").succeeds(), "100");
    dev.run("put alice 0").succeeds();
    tessera(&format!(
        "import --from-cluster {} --to file://{}/archive",
        dev.address(),
        copy.0.path().display()
    ))
    .succeeds();
    assert!(copy.run("export").succeeds().contains(r#""value":"MA==""#));
}

#[test]
fn a_paid_id_stays_expired_though_the_clock_of_the_import_was_slow() {
    let (place, runtime, paid) = (Place::new(), Runtime::new().unwrap(), RequestId::new("alice"));
    let url = format!("file://{}/archive", place.0.path().display());
    // The machine of the restore may be a little slow too.
    let at = Timestamp(std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64)
        + std::time::Duration::from_secs(50);
    let mut import = tessera_archive::Import::new(tessera_archive::Options::new(|_| true));
    import
        .push(1, b"alice", b"70", tessera_model::Version { at, ..Default::default() }, Default::default())
        .unwrap();
    import.finish(&url, at - std::time::Duration::from_secs(600), || ()).unwrap();

    for flag in ["", " --force"] {
        let dev = Dev::start(&format!("--nodes 3 --restore {url}{flag}"));
        let client = runtime.block_on(Client::connect([dev.address()])).unwrap();
        let again = runtime.block_on(client.transact(Transaction::new().add("alice", -30).id(paid.clone())));
        assert!(again.unwrap_err().to_string().contains("the id is older"));
    }
}

#[test]
fn the_same_rows_with_other_revocations_do_not_land_on_an_earlier_import() {
    let place = Place::new();
    let import = |epoch, settings: &str| {
        let mut import = tessera_archive::Import::new(tessera_archive::Options::new(|_| true));
        import.push(
            1,
            b"alice",
            b"70",
            tessera_model::Version { at: Timestamp(5), ..Default::default() },
            Default::default(),
        )?;
        import.set_settings(epoch, settings.into());
        import.finish(&format!("file://{}/archive", place.0.path().display()), Timestamp(9), || ())
    };
    import(7, "nobody is revoked").unwrap();
    import(8, "nobody is revoked").unwrap();
    assert!(matches!(import(2, "mallory is revoked"), Err(tessera_archive::Error::Foreign { .. })));
}

/// Neither pass can see a row that one transaction puts and deletes.
#[test]
fn a_writer_that_leaves_no_row_stops_an_import() {
    let (runtime, dev) = (Runtime::new().unwrap(), Dev::start("--nodes 3 --ranges 12"));
    let client = runtime.block_on(Client::connect([dev.address()])).unwrap();
    runtime.spawn(async move {
        loop {
            _ = client.transact(Transaction::new().put("payout", "5").delete("payout")).await;
        }
    });
    let refused = eventually("a write falls within an import", || {
        let folder = TempDir::new().unwrap();
        let import =
            format!("import --from-cluster {} --to file://{}", dev.address(), folder.path().display());
        Some(tessera(&import)).filter(|ended| ended.code != Some(0))
    });
    refused.fails(4, "was sent a write");
}
