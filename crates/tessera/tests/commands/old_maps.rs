//! Commands whose first address is that of a node that is cut off.
#![cfg(target_os = "linux")]

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tempfile::TempDir;
use tessera_archive::{Archive, Options};
use tessera_node::ArchivedSettings;

use crate::folders::kill;
use crate::harness::{Dev, Ended, Process, eventually, free_ports, preload, strings};
use crate::relay::relay;

fn port(dev: &Dev, name: &str, field: &str) -> String {
    dev.text(name, field).rsplit(':').next().unwrap().into()
}

fn dialling_only<'a>(dev: &Dev, port: &str, arguments: impl IntoIterator<Item = &'a str>) -> Process {
    let folder = TempDir::new_in(dev.folder()).unwrap().keep();
    Process::start_with(arguments, &[("LD_PRELOAD", &preload("only_port", &folder)), ("ONLY_PORT", port)])
}

fn restart(dev: &Dev, name: &str, only_port: &str, flags: &str) -> Process {
    kill(dev, name);
    let node = dev.node(name);
    let arguments = strings(&node["argv"]).into_iter().skip(1).chain(flags.split_whitespace());
    let process = dialling_only(dev, only_port, arguments);
    eventually("it has its map", || (through(dev, name, "status --json").code == Some(0)).then_some(()));
    process
}

/// Starts the node again, so that only commands reach it, and it reaches nobody.
pub fn cut_off(dev: &Dev, name: &str) -> Process {
    let flags =
        format!("--peer-listen 127.0.0.1:{} --peer-advertise {}", free_ports(), dev.text(name, "peer"));
    restart(dev, name, "0", &flags)
}

/// Runs a command that can reach only this node, as through a forwarded port.
fn through(dev: &Dev, name: &str, line: &str) -> Ended {
    let certs =
        Some(dev.certs("admin")).filter(|it| it.exists()).map(|it| format!("--certs {}", it.display()));
    let line = format!("{line} --addr {} {}", dev.text(name, "addr"), certs.unwrap_or_default());
    dialling_only(dev, &port(dev, name, "addr"), line.split_whitespace()).wait()
}

#[test]
fn an_import_that_reaches_one_node_alone_keeps_the_newest_revocations() {
    let mut dev = Dev::start("--nodes 3 --ranges 1 --tls");
    dev.run("put acct/1 100").succeeds();
    let url = format!("file://{}/archive", dev.folder().display());
    let import = format!("import --from-cluster {} --to {url}", dev.address());

    // It serves, but opens no tunnel.
    let _n1 = restart(&dev, "n1", &port(&dev, "n2", "peer"), "");
    dev.via = "n2";
    dev.run("cert revoke mallory --force").succeeds();
    eventually("it serves", || (through(&dev, "n1", "get acct/1").code == Some(0)).then_some(()));
    through(&dev, "n1", &import).succeeds();
    let archive = Archive::open(&url, Options::new(|_| true)).unwrap();
    assert!(ArchivedSettings::read(&archive).unwrap().unwrap().revoked.contains("mallory"));
}

#[test]
fn no_import_is_made_with_a_map_that_may_be_old() {
    let mut dev = Dev::start("--nodes 5 --ranges 1");
    dev.run("put acct/1 100").succeeds();
    let (holders, others) = dev.placement(&dev.ranges()[0]);
    dev.via = holders[0].clone().leak();
    others.iter().chain(&holders[2..]).for_each(|name| kill(&dev, name));
    let archive = dev.folder().join("archive");
    let import = format!("import --from-cluster {} --to file://{}", dev.address(), archive.display());
    dev.run(&import).fails(3, "too few to tell");
    assert!(!archive.exists());
    assert_eq!(dev.run(&format!("{import} --force")).succeeds(), "Imported 1 row.");
}

#[test]
fn no_command_judges_by_an_old_map() {
    let mut dev = Dev::start("--nodes 4 --ranges 1 --tls");
    let _n1 = cut_off(&dev, "n1");
    dev.via = "n2";
    dev.run("range split t").succeeds();
    let middle = dev.json("range split m")["range"].take();
    dev.run("cert revoke mallory --force").succeeds();
    dev.run("settings --moves-per-node 7").succeeds();

    for line in ["range merge", "range resume", "explain --range", "check --range"] {
        through(&dev, "n1", &format!("{line} {middle}")).fails(3, "too few to tell");
    }
    through(&dev, "n1", "cert revoked").fails(0, "warning: the nodes that answer are too few");

    dev.via = "n1";
    dev.has_its_first_map();
    let old = dev.json("status")["epoch"].take();
    eventually("the others answer in time", || {
        let is_new =
            dev.json("status --probe")["epoch"] != old && dev.json("settings")["moves_per_node"] == 7;
        (is_new && dev.run("cert revoked").succeeds() == "mallory").then_some(())
    });
    dev.run(&format!("range merge {middle}")).succeeds();
    dev.run("cert revoke mallory --undo").succeeds();
    dev.run("range merge 99").fails(4, "there is no range 99");
}

/// The forwarded port passes no request after the change.
#[test]
fn a_command_ends_though_no_node_gives_the_map_that_has_its_change() {
    let (dev, is_closed) = (Dev::start("--nodes 3 --ranges 1"), AtomicBool::new(false));
    let address = relay("127.0.0.1:0", dev.address(), move |piece, _| {
        !is_closed.fetch_or(piece.windows(8).any(|it| it == b"boundary"), Relaxed)
    });
    let line = format!("range split boundary --addr {address}");
    dialling_only(&dev, address.rsplit(':').next().unwrap(), line.split(' '))
        .wait()
        .fails(5, "see `tessera status`");
}
