//! What log readers, supervisors, volumes and kernels ordinarily do to a node.
#![cfg(target_os = "linux")]

use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;
use std::{fs, thread};

use rustix::io::Errno;
use rustix::process::{Signal, kill_process};
use tempfile::TempDir;

use crate::folders::life_of;
use crate::harness::{Dev, Process, anchors, eventually, free_ports, preload, strings, tessera};
use crate::shortages::get;

fn stop(dev: &Dev, name: &str) {
    dev.signal(name, Signal::TERM);
    dev.wait_for_end(name);
}

fn await_commit(dev: &Dev) {
    eventually("a put commits", || (dev.run("put key 1").code == Some(0)).then_some(()));
}

#[tokio::test]
async fn a_node_whose_log_is_not_read_serves_and_stops_but_does_nothing_unaudited() {
    let mut dev = Dev::start("--nodes 3 --ranges 1");
    stop(&dev, "n1");
    let node = dev.node("n1");
    let start = |blocks: bool| {
        let (reader, mut writer) = UnixStream::pair().unwrap();
        writer.set_nonblocking(true).unwrap();
        while writer.write(b"\n").is_ok() {}
        writer.set_nonblocking(!blocks).unwrap();
        (reader, Process::start_with_log(strings(&node["argv"]).into_iter().skip(1), writer.into()))
    };
    let (_unread, mut n1) = start(true);
    await_commit(&dev);
    stop(&dev, "n2");
    await_commit(&dev);
    dev.revive("n2");
    dev.run(&format!("node trust n1 --life {}", life_of(&dev, "n1").await))
        .fails(4, "cannot write its audit log");
    n1.stop().succeeds();

    // A reader that wakes gets all, and one that goes away does no harm.
    let (reader, mut n1) = start(false);
    await_commit(&dev);
    let has_start = |line: io::Result<String>| line.unwrap().contains("starting");
    let reading = thread::spawn(move || BufReader::new(reader).lines().any(has_start));
    eventually("the first line is read", || reading.is_finished().then_some(()));
    assert!(reading.join().unwrap());
    stop(&dev, "n3");
    await_commit(&dev);
    n1.stop().succeeds();
}

#[test]
fn a_node_takes_a_volume_with_hidden_entries_and_outlives_stray_signals() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports());
    let line =
        format!("serve --small --name a --data-dir {} --listen 127.0.0.1:{port}", folder.path().display());
    for entry in [".snapshot", ".zfs", "lost+found", "photos"] {
        fs::create_dir(folder.path().join(entry)).unwrap();
    }
    tessera(&line).fails(65, "photos");
    fs::remove_dir(folder.path().join("photos")).unwrap();
    let mut node = Process::start(line.split(' '));
    eventually("the node is live", || get(port + 2, "/livez"));
    for signal in [Signal::HUP, Signal::USR1, Signal::USR2, Signal::PIPE, Signal::ALARM, Signal::XFSZ] {
        kill_process(node.pid(), signal).unwrap();
    }
    let metrics = get(port + 2, "/metrics").unwrap();
    for name in ["tessera_memory_limit_bytes", "tessera_table_index_bytes", "process_max_fds"] {
        assert!(metrics.contains(name), "{name}");
    }
    node.stop().succeeds();
}

#[test]
fn an_anchor_that_was_opened_to_a_group_still_vouches() {
    let mut dev = Dev::start("--nodes 3 --ranges 1");
    await_commit(&dev);
    ["n3", "n2"].into_iter().for_each(|name| stop(&dev, name));
    assert!(Command::new("chmod").args(["-R", "g+rwXs"]).arg(anchors()).status().unwrap().success());
    dev.revive("n2");
    await_commit(&dev);
}

#[test]
fn a_hidden_entry_in_every_folder_does_no_harm() {
    let mut dev = Dev::start("--nodes 3 --ranges 1");
    ["n3", "n2"].into_iter().for_each(|name| stop(&dev, name));
    let everywhere = ["-depth", "-type", "d", "-exec", "mkdir", "{}/.snapshot", ";"];
    assert!(
        Command::new("find").arg(dev.text("n2", "data_dir")).args(everywhere).status().unwrap().success()
    );
    dev.revive("n2");
    await_commit(&dev);
}

#[test]
fn a_medium_error_in_the_journal_is_mended() {
    let dev = Dev::start("--nodes 3 --ranges 1");
    let (node, library) = (dev.node("n1"), preload("bad_sector", dev.folder()));
    stop(&dev, "n1");
    for error in [Errno::NODATA, Errno::ILSEQ] {
        let files = fs::read_dir(Path::new(&dev.text("n1", "data_dir")).join("current/journal")).unwrap();
        let segments = files
            .map(|file| file.unwrap().path())
            .filter(|it| it.extension().is_some_and(|it| it == "segment"));
        let inode = segments.max().unwrap().metadata().unwrap().ino().to_string();
        let error = error.raw_os_error().to_string();
        let variables = [("LD_PRELOAD", &*library), ("BAD_INODE", &inode), ("BAD_ERRNO", &error)];
        let mut n1 = Process::start_with(strings(&node["argv"]).into_iter().skip(1), &variables);
        eventually("it mends or ends", || {
            (n1.has_ended() || n1.stderr().contains("had bad sectors")).then_some(())
        });
        assert!(!n1.has_ended());
        await_commit(&dev);
        n1.stop().succeeds();
    }
}

#[test]
fn too_few_open_files_are_never_called_a_failed_disk_and_cost_no_data() {
    let dev = Dev::start("--nodes 3 --ranges 1");
    await_commit(&dev);
    let status = dev.json("status");
    stop(&dev, "n1");
    let (node, log) = (dev.node("n1"), dev.folder().join("limited"));
    let mut told = String::new();
    for limit in 16.. {
        let script = format!(r#"ulimit -n {limit}; exec "$@""#);
        let mut command = Command::new("sh");
        command.args(["-c", &script, "sh"]).args(strings(&node["argv"])).env("TESSERA_ANCHORS", anchors());
        let mut n1 = command.stderr(fs::File::create(&log).unwrap()).spawn().unwrap();
        let end = eventually("it runs or ends", || {
            let runs = fs::read_to_string(&log).unwrap().contains("a member of the cluster");
            n1.try_wait().unwrap().map(Some).or(runs.then_some(None))
        });
        _ = (n1.kill(), n1.wait());
        told += &fs::read_to_string(&log).unwrap();
        let Some(end) = end else { break };
        assert_eq!(end.code(), Some(71), "{told}");
    }
    assert!(told.contains("raise the limit on open files"), "{told}");
    assert!(!told.contains("the disk") && !told.contains("damaged"), "{told}");
    assert!(
        told.contains(status["cluster"].as_str().unwrap()),
        "the log spells the cluster's id as status does"
    );
}
