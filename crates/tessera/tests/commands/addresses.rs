//! How addresses may be spelt, and what happens when they change.

use tempfile::TempDir;

use crate::harness::{Process, eventually, free_ports, tessera};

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
