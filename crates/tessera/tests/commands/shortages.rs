//! A panic ends a node, so what its machine is short of must not cause one.
#![cfg(target_os = "linux")]

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;

use tempfile::TempDir;

use crate::harness::{Process, eventually, free_ports, preload};

/// The status line and all that follows it, unless the port is closed.
pub fn get(port: u16, path: &str) -> Option<String> {
    let (mut stream, mut answer) = (TcpStream::connect(("127.0.0.1", port)).ok()?, String::new());
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").ok()?;
    stream.read_to_string(&mut answer).ok().map(|_| answer)
}

#[test]
fn a_node_runs_although_its_log_cannot_be_written() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports());
    let line =
        format!("serve --small --name a --data-dir {} --listen 127.0.0.1:{port}", folder.path().display());
    let full = fs::File::options().write(true).open("/dev/full").unwrap();
    let mut node =
        Command::new(env!("CARGO_BIN_EXE_tessera")).args(line.split(' ')).stderr(full).spawn().unwrap();
    let end = eventually("the node answers or ends", || {
        let is_live = get(port + 2, "/livez").is_some_and(|answer| answer.contains(" 200 "));
        node.try_wait().unwrap().map(Some).or(is_live.then_some(None))
    });
    _ = node.kill();
    _ = node.wait();
    assert_eq!(end, None);
}

#[test]
fn a_node_that_can_make_no_thread_puts_off_scrapes_and_dialling_by_name() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports());
    let [flag, data] = ["flag", "data"].map(|name| folder.path().join(name));
    let library = preload("no_threads", folder.path());

    let seed = TcpListener::bind(("127.0.0.1", port + 4)).unwrap();
    let (listen, join) = (format!("127.0.0.1:{port}"), format!("localhost:{}", port + 4));
    let line =
        format!("serve --small --name a --data-dir {} --listen {listen} --join {join}", data.display());
    let variables = [("LD_PRELOAD", &*library), ("NO_THREADS", flag.to_str().unwrap())];
    let mut node = Process::start_with(line.split(' '), &variables);
    let first_dial = seed.accept().unwrap();
    eventually("the node is live", || get(port + 2, "/livez"));

    fs::write(&flag, "").unwrap();
    drop(first_dial);
    for _ in 0..10 {
        let answer = get(port + 2, "/metrics").unwrap_or_default();
        assert!(answer.contains(" 503 ") && answer.contains("no thread"), "{answer}");
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    fs::remove_file(&flag).unwrap();
    seed.set_nonblocking(true).unwrap();
    eventually("it dials again", || seed.accept().ok());
    assert!(get(port + 2, "/metrics").unwrap().contains("tessera_node_info"));
    node.stop().succeeds();
}

#[test]
fn no_opening_of_the_stores_first_file_that_lacks_a_descriptor_is_called_a_failed_disk() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports());
    let (library, data) = (preload("one_failure", folder.path()), folder.path().join("data"));
    let line = format!("serve --small --name a --data-dir {} --listen 127.0.0.1:{port}", data.display());
    for at in 0.. {
        let number = at.to_string();
        let variables = [
            ("LD_PRELOAD", &*library),
            ("FAIL_PATH", "/CURRENT"),
            ("FAIL_ERRNO", "24"),
            ("FAIL_AT", &number),
        ];
        let node = Process::start_with(line.split(' '), &variables);
        let ends = ["waiting for a place", "met a limit", "the disk failed"];
        let end = eventually("it runs or ends", || ends.into_iter().find(|end| node.stderr().contains(end)));
        assert_ne!(end, "the disk failed");
        if at > 0 && !node.stderr().contains("FAILING") {
            return assert!(at > 2);
        }
    }
}
