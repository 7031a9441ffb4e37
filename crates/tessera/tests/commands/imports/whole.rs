//! No part of an export passes for all of it, whatever has cut it and whatever users do with its lines.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};

use super::{Place, line};
use crate::backups::place::row_lines;
use crate::durable_files::assert_durable;
use crate::harness::{Process, eventually, preload};

/// Its lines have an odd length below 128, so one of so many pages ends with a line. The keys begin with 0 to 3.
fn with_short_rows(count: usize) -> (Place, Vec<String>) {
    let lines = Vec::from_iter((0..count).map(|n| line(format!("{}{n:029}", n * 4 / count), "", 5)));
    let place = Place::new();
    place.import(lines.join("\n")).succeeds();
    (place, lines)
}

/// Runs a script in which `rows` exports, and returns what that leaves in a new `file`. `$AS` may name a wrapper.
fn export_by(place: &Place, script: &str) -> String {
    let script =
        format!(r#"rows() {{ $AS "$0" export --from "file://$PWD/archive" "$@"; }}; rm -f file; {script}"#);
    let mut shell = Command::new("sh");
    shell.args(["-c", &script, env!("CARGO_BIN_EXE_tessera")]).current_dir(&place.0).output().unwrap();
    fs::read_to_string(place.0.path().join("file")).unwrap()
}

#[test]
fn an_export_that_is_cut_at_any_byte_is_refused() {
    let ((place, _), copy) = (with_short_rows(3), Place::new());
    let whole = place.run("export").succeeds();
    for bytes in 1..whole.len() {
        copy.import(&whole[..bytes]).fails(2, "cut short");
    }
    assert!(!copy.0.path().join("archive").exists());
    copy.import(&whole).succeeds();
    assert_eq!(copy.run("export").succeeds(), whole);
}

/// Users' programs compute this hash, so it was worked out from the manual's words.
#[test]
fn the_header_and_the_trailer_are_as_the_manual_says() {
    let place = Place::new();
    place.import([line("a", "b", 5), line("ab", "", 6), line("c", "", 6)].join("\n")).succeeds();
    let export = place.run("export --prefix a").succeeds();
    let lines = Vec::from_iter(export.lines());
    assert_eq!(lines[0], r#"{"export":{"at":"7","prefix":"a"}}"#);
    assert_eq!(
        lines[3..],
        [r#"{"export_end":{"rows":2,"hash":"dfca86e31cd8ac0c6a56e6e380d05718","outcomes":0}}"#]
    );
}

#[test]
fn exports_may_be_sorted_respelled_joined_and_packed() {
    let (place, lines) = with_short_rows(1000);
    let each = "for digit in 0 1 2 3 4; do rows --prefix $digit; done";
    for script in [
        "rows | sort",
        "rows | sort -r",
        r#"rows | sed 's/":/": /g; s/$/\r/'"#,
        "rows | gzip | gzip -d",
        r#"rows | grep '^{"key"'"#,
        each,
        &format!("{each} | sort -u"),
    ] {
        let copy = Place::new();
        let imported = copy.import(export_by(&place, &format!("({script}) > file")));
        assert_eq!(imported.succeeds(), r#"{"at":"6","rows":1000}"#, "{script}");
        assert!(copy.rows("") == lines.join("\n"), "{script}");
    }
    let added = place.run("export").stdout + r#"{"key_text":"new","value_text":"1"}"#;
    assert_eq!(Place::new().import(added).succeeds(), r#"{"at":"6","rows":1001}"#);
}

#[test]
fn an_export_with_other_rows_than_its_trailer_counts_is_refused() {
    let ((place, _), copy) = (with_short_rows(1000), Place::new());
    for (script, reason) in [
        ("rows | head -n 500", "cut short"),
        ("rows | tail -n 500", "beginning is missing"),
        ("rows | sed 500d", "has 999 rows with a version, but 1000 were exported"),
        ("rows | sort | head -n 500", "has 498 rows with a version"),
        (r#"rows | sed '500s/"value":""/"value":"MQ=="/'"#, "hash differs"),
        (r#"rows | sed '500s/7"}/8"}/'"#, "hash differs"),
        ("rows --prefix 0 | head -n 9; rows --prefix 1", "cut short"),
        ("rows --prefix 0 --at 1; rows --prefix 1", "cut short"),
        ("rows --prefix 0 | head -n 9; rows --prefix 1 | tail -n 9", "but 250 were exported"),
        ("rows --at 6 --after MQ==", "beginning is missing"),
        ("rows | head -n 9; rows --at 6 --after MQ==", "but 1000 were exported"),
    ] {
        copy.import(export_by(&place, &format!("({script}) > file"))).fails(2, reason);
    }
}

#[test]
fn an_export_that_fails_before_its_header_is_missed_among_others() {
    let ((place, _), copy) = (with_short_rows(8), Place::new());
    let script =
        "(rows --prefix 0; mv archive away; rows --prefix 1; mv away archive; rows --prefix 2) > file";
    copy.import(export_by(&place, script)).fails(2, "an export has failed here");
}

#[test]
fn a_whole_export_without_rows_is_imported() {
    let ((place, _), copy) = (with_short_rows(1), Place::new());
    assert_eq!(copy.import(place.run("export --prefix none").stdout).succeeds(), r#"{"at":"6","rows":0}"#);
    assert_eq!(copy.rows(""), "");
}

#[test]
fn an_export_that_is_killed_while_its_pipe_is_full_is_refused() {
    let ((place, _), copy) = (with_short_rows(10_000), Place::new());
    for pages in 1..=128 {
        let mut export = Command::new(env!("CARGO_BIN_EXE_tessera"));
        export.args(["export", "--from", &place.url()]);
        let mut export = export.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let (mut pipe, mut passed) = (export.stdout.take().unwrap(), vec![0; pages * 4096]);
        pipe.read_exact(&mut passed).unwrap();
        eventually("the pipe fills again", || (rustix::io::ioctl_fionread(&pipe).unwrap() > 0).then_some(()));
        std::thread::sleep(std::time::Duration::from_millis(5));
        export.kill().unwrap();
        export.wait().unwrap();
        pipe.read_to_end(&mut passed).unwrap();
        copy.import(passed).fails(2, "cut short");
    }
}

/// Has an export that can write to its file but not open it, as under `sudo -u`.
const LOCKED_OUT: &str =
    "exec >> file; chmod 400 file; [ $(id -u) = 0 ] && AS='setpriv --bounding-set -dac_override'";

/// A limit on the file's size ends a write at a page and then kills, as a signal may.
#[test]
fn an_export_that_is_killed_within_a_write_to_a_file_is_refused() {
    let ((place, _), copy) = (with_short_rows(10_000), Place::new());
    for opening in ["exec > file", "exec >> file", &format!("{LOCKED_OUT}; printf ' '")] {
        for pages in 1..=128 {
            let left = export_by(&place, &format!("{opening}; ulimit -c 0; ulimit -f {}; rows", pages * 8));
            assert!((1..=pages * 4096).contains(&left.len()));
            copy.import(left).fails(2, "cut short");
        }
    }
}

#[test]
fn an_export_that_was_killed_is_resumed_in_the_same_open_file() {
    let (place, lines) = with_short_rows(10_000);
    let killed =
        "exec >> file; (ulimit -c 0; ulimit -f 1500; rows); truncate -s -$(tail -n 1 file | wc -c) file";
    let resumed =
        format!(r#"{killed}; rows --at 6 --after "$(tail -n 1 file | cut -d '"' -f 4)"; echo last"#);
    let whole = place.run("export").stdout;
    assert!(export_by(&place, &resumed) == whole.clone() + "last\n" && row_lines(&whole) == lines.join("\n"));
}

#[test]
fn an_export_leaves_its_file_ready_for_the_next_writer() {
    let (place, _) = with_short_rows(10_000);
    let both = place.run("export").stdout + &place.run("export --prefix none").stdout;
    for opening in ["exec > file", "exec >> file", LOCKED_OUT] {
        let left = export_by(&place, &format!("{opening}; echo first; rows; rows --prefix none; echo last"));
        assert!(left == format!("first\n{both}last\n"), "{opening}");
    }
}

/// Release 0.9.0 allowed this, so scripts may still do it.
#[test]
fn exports_that_write_to_one_file_at_once_are_imported_whole_or_not_at_all() {
    let (place, lines) = with_short_rows(100_000);
    for (each, all) in [(">> file", ""), ("", ">> file"), ("", "> file")] {
        let script = format!("for digit in 0 1 2 3; do rows --prefix $digit {each} & done {all}; wait");
        let copy = Place::new();
        let imported = copy.import(export_by(&place, &script));
        let is_whole = || copy.rows("") == lines.join("\n");
        assert!(imported.code == Some(2) || is_whole(), "{each:?} and {all:?}: {imported:?}");
    }
}

#[test]
fn an_export_is_not_made_good_by_another_that_follows_it() {
    let ((place, _), copy) = (with_short_rows(40_000), Place::new());
    for opening in ["exec > file", "exec >> file"] {
        let script = format!("{opening}; (ulimit -c 0; ulimit -f 1500; rows --prefix 0); rows --prefix 1");
        let left = export_by(&place, &script);
        assert_eq!(copy.import(&left).code, Some(2));
        let is_whole = |line: &&str| serde_json::from_str::<serde_json::Value>(line).is_ok();
        assert_eq!(copy.import(Vec::from_iter(left.lines().filter(is_whole)).join("\n")).code, Some(2));
    }
}

#[test]
fn a_file_gets_its_name_only_when_it_is_whole_and_durable() {
    let (place, _) = with_short_rows(10_000);
    let (folder, whole) = (place.0.path(), place.run("export").stdout);
    let (file, draft) = (folder.join("file"), folder.join("file.partial"));
    let before = "echo old > file; chmod 600 file; ulimit -c 0";
    assert_eq!(export_by(&place, &format!("{before}; ulimit -f 1500; rows --out file")), "old\n");
    assert!(draft.exists());
    for failing in ["trap '' XFSZ; ulimit -f 1500; rows --out file", "rows --out file --at 1"] {
        assert_eq!(export_by(&place, &format!("{before}; {failing}")), "old\n");
        assert!(!draft.exists());
    }

    fs::write(&draft, whole.repeat(2)).unwrap();
    std::os::unix::fs::symlink("file", folder.join("link")).unwrap();
    let (library, log) = (preload("note_syncs", folder), format!("{}/log", folder.display()));
    let line = format!("export --from {} --out {}/link", place.url(), folder.display());
    let ended = Process::start_with(line.split(' '), &[("LD_PRELOAD", &library), ("SYNCS", &log)]).wait();
    assert_eq!(ended.succeeds(), "");
    assert_durable(&log, folder, &["file"]);
    assert!(fs::read_to_string(&file).unwrap() == whole && !draft.exists());
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn only_a_plain_file_that_no_other_export_is_writing_is_replaced() {
    let (place, _) = with_short_rows(1);
    let export = |name| place.run(&format!("export --out {}/{name}", place.0.path().display()));
    export_by(&place, "mkfifo pipe; touch file");
    export("pipe").fails(2, "not a plain file");
    export("archive").fails(2, "not a plain file");
    export("no/folder").fails(2, "No such file");
    let other = File::create(place.0.path().join("file.partial")).unwrap();
    other.lock().unwrap();
    export("file").fails(2, "another export is writing it");
    assert!(place.0.path().join("file.partial").exists());
}
