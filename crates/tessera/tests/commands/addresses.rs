//! How addresses may be spelt, and what happens when they change.

use rustix::process::Signal;
use tempfile::TempDir;

use crate::harness::{Dev, Process, eventually, free_ports, tessera};

#[test]
fn every_flag_takes_every_usual_spelling() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports());
    let dir = folder.path().display();
    let run = |line: String| Process::start(line.split('|'));
    tessera(&format!("cert ca --dir {dir}")).succeeds();
    tessera(&format!("cert admin admin --dir {dir}")).succeeds();
    let [a, b, c, d] = [0, 3, 6, 9].map(|offset| port + offset);
    let flags = [
        format!("--listen|LocalHost:{a}|--join|"),
        format!("--listen|tcp://127.0.0.1:{b}|--advertise|LOCALHOST.:{b}"),
        format!("--listen| 127.0.0.1:{c} |--client-advertise|https://localhost/|--peer-advertise|localhost."),
        format!("--listen|127.0.0.1:{d}|--join|grpc://LOCALHOST.:{}, localhost:{},", a + 1, b + 1),
    ];
    let start = |(name, flags)| {
        let hosts = "LocalHost., https://127.0.0.1:1,[::1],*.example.,";
        run(format!("cert|node|{name}|--dir|{dir}|--host|{hosts}")).wait().succeeds();
        run(format!("serve|--small|--name|{name}|--certs|{dir}/{name}|--data-dir|{dir}/{name}.data|{flags}"))
    };
    let _nodes = Vec::from_iter(["a", "b", "c", "d"].into_iter().zip(flags).map(start));
    let ask =
        |line: &str, addresses: String| run(format!("{line}|--certs|{dir}/admin|--addr|{addresses}")).wait();
    ask("init", format!("localhost.:{a}, https://127.0.0.1:{b}/ ,dns:///LOCALHOST:{c},")).succeeds();
    ask("put|key|1", format!(" HTTPS://localhost.:{c}")).succeeds();
    eventually("the fourth has joined", || {
        ask("status", format!("LOCALHOST:{d}")).stdout.contains("4 of 4 nodes serving").then_some(())
    });
}

#[test]
fn what_is_no_address_is_refused_at_once() {
    for flag in ["addr", "join", "listen", "peer-listen", "advertise", "client-advertise"] {
        for address in ["localhost:x", "[::1", "localhost:1/path", "7401"] {
            tessera(&format!("serve --name a --data-dir /dev/null --{flag} {address}")).fails(2, "HOST:PORT");
        }
    }
}

/// Starts a node of the cluster at three ports from this one on.
fn start_at(dev: &Dev, name: &str, data: &str, port: u16, seed: u16) -> Process {
    let (zone, certs) = (dev.text(name, "zone"), dev.certs(name));
    let line = format!(
        "serve --small --name {name} --zone {zone} --data-dir {data} --certs {} --listen 127.0.0.1:{port} --join 127.0.0.1:{seed}",
        certs.display()
    );
    Process::start(line.split(' '))
}

#[test]
fn one_node_and_then_all_return_at_new_addresses_with_their_rows() {
    let (dev, port) = (Dev::start("--nodes 4 --ranges 2 --tls"), free_ports());
    dev.run("put key 1").succeeds();
    let start = |name, offset| start_at(&dev, name, &dev.text(name, "data_dir"), port + offset, port + 1);
    let stop = |name| (dev.signal(name, Signal::TERM), dev.wait_for_end(name));
    let ask = |line: &str| {
        tessera(&format!("{line} --addr 127.0.0.1:{port} --certs {}", dev.certs("admin").display()))
    };
    let await_all =
        || eventually("all serve", || ask("status").stdout.contains("4 of 4 nodes serving").then_some(()));
    stop("n4");
    let n4 = start("n4", 0);
    await_all();

    // The only seed is a node that has moved too, and to another's address.
    drop(n4);
    _ = ["n1", "n2", "n3"].map(stop);
    let nodes = [start("n1", 0), start("n2", 3), start("n3", 6), start("n4", 9)];
    await_all();
    assert_eq!(ask("get key").succeeds(), "1");
    assert!(nodes.iter().all(|node| !node.stderr().contains("cannot be trusted")));
}

#[test]
fn a_copy_that_starts_at_another_address_beside_its_node_ends() {
    let (mut dev, port) =
        (Dev::start_with("--nodes 3 --ranges 1 --tls", &[("TESSERA_QUIET", "2s")]), free_ports());
    dev.signal("n2", Signal::TERM);
    dev.wait_for_end("n2");
    let (data, copy) = (dev.text("n2", "data_dir"), format!("{}/copy", dev.folder().display()));
    assert!(std::process::Command::new("cp").args(["-a", &data, &copy]).status().unwrap().success());
    dev.revive("n2");
    crate::folders::await_status(&dev, "3 of 3 nodes serving");
    dev.run("check").succeeds();
    start_at(&dev, "n2", &copy, port, port + 1).wait().fails(65, "another process runs as this node");
    assert!(dev.run("status").succeeds().contains(&dev.text("n2", "addr")));
    crate::folders::await_status(&dev, "3 of 3 nodes serving");
}

#[test]
fn a_node_that_reboots_to_a_new_address_beside_a_dead_one_can_be_trusted_there() {
    let (dev, port) = (Dev::start("--nodes 3 --ranges 1 --tls"), free_ports());
    dev.run("put key 1").succeeds();
    let anchor = crate::folders::anchor_of(&dev, "n2");
    ["n3", "n2"].into_iter().for_each(|name| crate::folders::kill(&dev, name));
    std::fs::remove_file(anchor).unwrap();
    let _moved = start_at(&dev, "n2", &dev.text("n2", "data_dir"), port, port + 1);
    let certs = dev.certs("admin");
    let ask =
        |line: &str, address: &str| tessera(&format!("{line} --addr {address} --certs {}", certs.display()));
    let (itself, peer) = (format!("127.0.0.1:{port}"), dev.text("n1", "addr"));
    let [_, word] = [&itself, &peer].map(|address| {
        eventually("the alarm names its remedy", || {
            let status = ask("status", address).stdout;
            Some(status[status.find("node trust --rebooted")?..].split_once('`')?.0.to_owned())
        })
    });
    ask(&word.replace("--rebooted", "n2"), &peer).succeeds();
    eventually("the key is read", || (ask("get key", &peer).code == Some(0)).then_some(()));
}
