//! What a storm does to the archive, to the change logs' disks and to the nodes. Each fault lasts until the next `calm`.

use std::collections::BTreeMap;
use std::os::unix::fs::symlink;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io, thread};

use fastrand::Rng;
use rustix::io::Errno;
use rustix::process::{Signal, kill_process};
use tempfile::TempDir;

use super::proxy::{self, Answer, NO_LISTING, NO_ROUTE, NOTICE, REDIRECT, Request, SHORT_LISTING};
use crate::backups::place::Place;
use crate::harness::{Dev, Process, preload, strings};

const BUSY: Answer = ("503 Slow Down", "<Error><Code>SlowDown</Code></Error>");
const DENIED: Answer = ("403 Forbidden", "<Error><Code>AccessDenied</Code></Error>");
const HANG: Duration = Duration::from_secs(2);

/// It meets some of the requests that have the words.
#[derive(Clone, Copy, Debug)]
struct GatewayFault {
    words: &'static str,
    percent: u8,
    harm: Harm,
}

#[derive(Clone, Copy, Debug)]
enum Harm {
    AnswersItself(Answer),
    Hangs,
    /// The bucket has done what it was asked.
    BreaksOff,
}

impl Harm {
    fn respond(self, request: &Request) -> io::Result<Vec<u8>> {
        match self {
            Self::AnswersItself(answer) => Ok(request.answer(answer)),
            Self::Hangs => {
                thread::sleep(HANG);
                request.forward()
            }
            Self::BreaksOff => request.forward().map(|whole| whole[..fastrand::usize(..=whole.len())].into()),
        }
    }
}

pub struct Stage {
    /// Each has a switch of its own for `flaky_files.c`.
    nodes: BTreeMap<String, Process>,
    pub dev: Dev,
    pub place: Place,
    gateway: Option<Arc<Mutex<Option<GatewayFault>>>>,
    is_away: bool,
    library: String,
    switches: TempDir,
    /// Of the nodes that have ended.
    logs: String,
}

impl Stage {
    pub fn new(mut place: Place, options: &str) -> Self {
        let gateway = place.url.starts_with("s3").then(Arc::<Mutex<Option<GatewayFault>>>::default);
        if let Some(fault) = gateway.clone() {
            let respond = move |request: Request| {
                let fault = *fault.lock().unwrap();
                let fault =
                    fault.filter(|it| request.head.contains(it.words) && fastrand::u8(..100) < it.percent);
                fault.map_or_else(|| request.forward(), |it| it.harm.respond(&request))
            };
            place.put_behind(|bucket| proxy::start(bucket, respond));
        }
        let (mut dev, switches) = (Dev::start(options), TempDir::new().unwrap());
        dev.stop();
        let (library, nodes, logs) =
            (preload("flaky_files", switches.path()), BTreeMap::new(), String::new());
        let mut stage = Self { nodes, dev, place, gateway, is_away: false, library, switches, logs };
        stage.calm();
        stage
    }

    fn launch<'a>(&self, name: &str, arguments: impl Iterator<Item = &'a str>) -> Process {
        let (switch, mut variables) = (self.switches.path().join(name), self.place.variables());
        variables.extend([("LD_PRELOAD", &*self.library), ("FLAKY_FILES", switch.to_str().unwrap())]);
        Process::start_with(arguments, &variables)
    }

    /// A command on the archive, which meets the same faults there as the nodes.
    pub fn spawn_reader(&self, line: &str) -> Process {
        self.launch("readers", line.split(' ').chain(["--from", &self.place.url]))
    }

    /// One node, or all.
    fn victims(&self, rng: &mut Rng) -> Vec<String> {
        let count = if rng.bool() { 1 } else { self.nodes.len() };
        rng.choose_multiple(self.nodes.keys().cloned(), count)
    }

    fn harm_files(&self, rng: &mut Rng, words: &str, victims: Vec<String>) {
        let errors = [Errno::IO, Errno::MFILE, Errno::NOSPC, Errno::NOMEM].map(|it| (it.raw_os_error(), 0));
        let (error, wait) = rng.choice([&errors[..], &[(0, HANG.as_millis()), (-1, 0)]].concat()).unwrap();
        let rule = format!("{words} {} {error} {wait}", rng.choice([3, 30, 100]).unwrap());
        println!("  the files of {victims:?}: {rule}");
        victims.iter().for_each(|name| symlink(&rule, self.switches.path().join(name)).unwrap());
    }

    pub fn harm_archive(&mut self, rng: &mut Rng) {
        if rng.u8(..6) == 0 {
            println!("  the archive is away");
            self.is_away = true;
            self.place.go_away();
        } else if let Some(gateway) = &self.gateway {
            let answers = [NO_ROUTE, REDIRECT, NOTICE, NO_LISTING, SHORT_LISTING, BUSY, DENIED];
            let harms = [&answers.map(Harm::AnswersItself)[..], &[Harm::Hangs, Harm::BreaksOff]].concat();
            let fault = GatewayFault {
                words: rng.choice(["", "", "PUT ", "GET ", "HEAD ", "list-type", "/slices/"]).unwrap(),
                percent: rng.choice([3, 30, 100]).unwrap(),
                harm: rng.choice(harms).unwrap(),
            };
            println!("  {fault:?}");
            *gateway.lock().unwrap() = Some(fault);
        } else {
            let victims = [self.victims(rng), vec!["readers".into()]].concat();
            self.harm_files(rng, "/bucket/archive", victims);
        }
    }

    /// Spares the nodes whose switch is taken.
    pub fn harm_change_logs(&self, rng: &mut Rng) {
        let mut victims = self.victims(rng);
        victims.retain(|name| !self.switches.path().join(name).is_symlink());
        self.harm_files(rng, "/changelog", victims);
    }

    pub fn harm_a_node(&self, rng: &mut Rng) {
        let others = self.nodes.iter().filter(|(name, _)| *name != self.dev.via);
        let (name, node) = rng.choice(Vec::from_iter(others)).unwrap();
        let signal = rng.choice([Signal::KILL, Signal::KILL, Signal::STOP]).unwrap();
        println!("  {name} gets {signal:?}");
        kill_process(node.pid(), signal).unwrap();
    }

    /// Ends all faults, and starts the nodes that have ended.
    pub fn calm(&mut self) {
        if std::mem::take(&mut self.is_away) {
            self.place.come_back();
        }
        self.gateway.iter().for_each(|fault| *fault.lock().unwrap() = None);
        self.release_processes();
        for node in self.dev.nodes() {
            let name = node["name"].as_str().unwrap();
            if self.nodes.get_mut(name).is_none_or(Process::has_ended) {
                let started = self.launch(name, strings(&node["argv"]).into_iter().skip(1));
                self.logs.extend(self.nodes.insert(name.into(), started).map(|ended| ended.stderr()));
            }
        }
    }

    fn release_processes(&mut self) {
        for name in self.nodes.keys().map(String::as_str).chain(["readers"]) {
            _ = fs::remove_file(self.switches.path().join(name));
        }
        for node in self.nodes.values_mut() {
            if !node.has_ended() {
                kill_process(node.pid(), Signal::CONT).unwrap();
            }
        }
    }

    /// All that any node has logged.
    pub fn logs(&self) -> String {
        self.nodes.values().fold(self.logs.clone(), |all, node| all + &node.stderr())
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        self.release_processes();
        if thread::panicking() {
            eprintln!("the nodes that have ended:\n{}", self.logs);
        }
    }
}
