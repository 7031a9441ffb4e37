//! No exit code says that nothing changed when something has, or may have.

use std::fs;
use std::net::{Shutdown, TcpStream};

use tempfile::TempDir;

use crate::folders::{await_status, kill};
use crate::harness::{Dev, Process, eventually, strings};
use crate::relay::relay;

fn break_at_a_word_for_n2(piece: &[u8], caller: &TcpStream) -> bool {
    if piece.windows(4).any(|field| field == b"\x0a\x02n2") {
        _ = caller.shutdown(Shutdown::Both);
    }
    true
}

#[test]
fn an_operator_s_word_whose_answer_is_lost_is_unknown() {
    let dev = Dev::start("--nodes 3 --ranges 1");
    let (address, node) =
        (relay("127.0.0.1:0", dev.text("n2", "addr"), break_at_a_word_for_n2), dev.node("n2"));
    kill(&dev, "n2");
    let mut n2 =
        Process::start(strings(&node["argv"]).into_iter().skip(1).chain(["--client-advertise", &address]));
    await_status(&dev, &address);
    let words = ["node trust n2 --set-aside 7", "range resume 1 --keep n2"];
    for line in words {
        eventually("n2 is reached", || {
            Some(dev.run(line)).filter(|it| !it.stderr.contains("no answer in time"))
        })
        .fails(5, "may or may not");
    }
    n2.stop();
    words.into_iter().for_each(|line| dev.run(line).fails(3, "error"));
}

#[test]
fn a_command_that_fails_halfway_does_not_say_that_nothing_changed() {
    let folder = TempDir::new().unwrap();
    let value = String::from_iter((0..40_000).map(|_| fastrand::alphanumeric()));
    fs::write(folder.path().join("lines"), format!(r#"{{"key":"YQ==","value":"{value}"}}"#)).unwrap();
    let import = format!(
        "{} import {1}/lines --to file://{1}/archive",
        env!("CARGO_BIN_EXE_tessera"),
        folder.path().display()
    );
    let limited = format!("trap '' XFSZ; prlimit --fsize=4000 {import}");
    let ended = std::process::Command::new("sh").args(["-c", &limited]).output().unwrap();
    assert!(folder.path().join("archive/ARCHIVE").exists());
    assert_eq!(ended.status.code(), Some(1), "{ended:?}");
}
