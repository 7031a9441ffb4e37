//! Which cores a node's threads may use.
#![cfg(target_os = "linux")]

use std::fs;

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::harness::{Dev, eventually, tessera};

fn cores_of(thread: Option<Pid>) -> Option<Vec<usize>> {
    let cores = sched_getaffinity(thread).ok()?;
    Some((0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)).collect())
}

/// Their names and cores.
fn threads_of_n1(dev: &Dev) -> Vec<(String, Vec<usize>)> {
    let describe = |thread: fs::DirEntry| {
        let name = fs::read_to_string(thread.path().join("comm")).ok()?;
        Some((name.trim().into(), cores_of(Pid::from_raw(thread.file_name().to_str()?.parse().ok()?))?))
    };
    fs::read_dir(format!("/proc/{}/task", dev.node("n1")["pid"]))
        .unwrap()
        .flatten()
        .filter_map(describe)
        .collect()
}

#[test]
fn a_protocol_thread_shares_its_core_with_no_thread_that_it_starts() {
    let all = cores_of(None).unwrap();
    // A single core cannot be set apart.
    let (own, others) = if all.len() > 1 { all.split_at(1) } else { (&all[..], &all[..]) };
    let dev = Dev::start(&format!("--nodes 3 -- --protocol-cores {}", own[0]));
    eventually("every thread is on its cores", || {
        dev.run("put key value").succeeds();
        let threads = threads_of_n1(&dev);
        let are_placed =
            threads.iter().all(|(name, cores)| cores == if name == "core" { own } else { others });
        let is_running = |wanted| threads.iter().any(|(name, _)| name == wanted);
        (are_placed && ["core", "journal", "store-write"].into_iter().all(is_running)).then_some(())
    });
}

#[test]
fn a_node_that_may_not_use_its_core_runs_unpinned() {
    let dev = Dev::start("--nodes 3 -- --protocol-cores 99999");
    dev.wait_for_log("n1", "no thread is pinned");
    assert!(threads_of_n1(&dev).into_iter().all(|(_, cores)| Some(cores) == cores_of(None)));
}

#[test]
fn too_many_nodes_cannot_be_pinned() {
    let folder = tempfile::tempdir().unwrap();
    tessera(&format!("dev --pin --nodes 1000 --dir {}", folder.path().display())).fails(2, "4000 cores");
}
