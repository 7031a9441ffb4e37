//! Clusters for tests: each in a folder and on ports of its own, and gone when it is dropped.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// Only ends a test that would hang. Nothing here measures speed.
const PATIENCE: Duration = Duration::from_secs(120);

thread_local! {
    /// Each test has a thread of its own, so its nodes' anchors go when it ends.
    static ANCHORS: TempDir = TempDir::with_prefix_in("tessera-test-", "/dev/shm").unwrap();
}

/// Where this test's nodes keep their anchors.
pub fn anchors() -> PathBuf {
    ANCHORS.with(|folder| folder.path().into())
}

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(result) = attempt() {
            return result;
        }
        assert!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// The first of 31 free ports, below those that the kernel hands to outgoing connections.
///
/// Holding the port after them keeps other tests away. The rest are not tried by listening, since a
/// process that another test is just starting would hold such a socket open until it has started.
pub fn free_ports() -> u16 {
    static CLAIMS: Mutex<Vec<TcpListener>> = Mutex::new(vec![]);
    let claim = |&first: &u16| {
        let Ok(claim) = TcpListener::bind(("127.0.0.1", first + 31)) else { return false };
        CLAIMS.lock().unwrap().push(claim);
        (first..first + 31).all(|port| TcpStream::connect(("127.0.0.1", port)).is_err())
    };
    (20_000..32_000).chain(12_000..20_000).step_by(32).find(claim).expect("there are free ports")
}

/// Compiles one of the C files here into the folder, and returns the value for `LD_PRELOAD`.
pub fn preload(name: &str, folder: &Path) -> String {
    let source = format!("{}/tests/commands/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let library = format!("{}/{name}.so", folder.display());
    assert!(
        Command::new("cc").args(["-shared", "-fPIC", &source, "-o", &library]).status().unwrap().success()
    );
    library
}

/// Shows the log if the test has failed, and fails the test if the log tells of a panic.
fn review_log(name: &str, log: &str) {
    if thread::panicking() {
        eprintln!("{name}:\n{log}");
    } else {
        assert!(!log.contains("panicked"), "{name} tells of a panic:\n{log}");
    }
}

/// A running `tessera`, stopped when it is dropped.
pub struct Process {
    child: Child,
    output: TempDir,
}

/// What a command left behind.
#[derive(Debug)]
pub struct Ended {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Process {
    pub fn start<'a>(arguments: impl IntoIterator<Item = &'a str>) -> Self {
        Self::start_with(arguments, &[])
    }

    pub fn start_with<'a>(arguments: impl IntoIterator<Item = &'a str>, variables: &[(&str, &str)]) -> Self {
        Self::launch(arguments, variables, None)
    }

    pub fn start_with_a_full_log<'a>(arguments: impl IntoIterator<Item = &'a str>) -> Self {
        Self::launch(arguments, &[], Some(fs::File::options().write(true).open("/dev/full").unwrap()))
    }

    pub fn start_with_log<'a>(
        arguments: impl IntoIterator<Item = &'a str>,
        log: std::os::fd::OwnedFd,
    ) -> Self {
        Self::launch(arguments, &[], Some(log.into()))
    }

    pub fn start_with_open_files<'a>(arguments: impl IntoIterator<Item = &'a str>, limit: u32) -> Self {
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", &format!(r#"ulimit -n {limit} && exec "$0" "$@""#), env!("CARGO_BIN_EXE_tessera")]);
        Self::launch_by(shell, arguments, &[], None)
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    fn launch<'a>(
        arguments: impl IntoIterator<Item = &'a str>,
        variables: &[(&str, &str)],
        log: Option<fs::File>,
    ) -> Self {
        Self::launch_by(Command::new(env!("CARGO_BIN_EXE_tessera")), arguments, variables, log)
    }

    fn launch_by<'a>(
        mut command: Command,
        arguments: impl IntoIterator<Item = &'a str>,
        variables: &[(&str, &str)],
        log: Option<fs::File>,
    ) -> Self {
        let output = TempDir::new().unwrap();
        let file = |name| fs::File::create(output.path().join(name)).unwrap();
        command
            .args(arguments)
            .env_clear()
            .env("TESSERA_ANCHORS", anchors())
            .envs(variables.iter().copied())
            .stdin(Stdio::null())
            .stdout(file("stdout"))
            .stderr(log.unwrap_or(file("stderr")));
        Self { child: command.spawn().unwrap(), output }
    }

    pub fn stderr(&self) -> String {
        fs::read_to_string(self.output.path().join("stderr")).unwrap()
    }

    #[track_caller]
    pub fn wait(&mut self) -> Ended {
        let code = eventually("the command ends", || self.child.try_wait().unwrap()).code();
        let stdout = fs::read_to_string(self.output.path().join("stdout")).unwrap();
        Ended { code, stdout, stderr: self.stderr() }
    }

    pub fn has_ended(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    pub fn stop(&mut self) -> Ended {
        if !self.has_ended() {
            kill_process(Pid::from_child(&self.child), Signal::TERM).unwrap();
        }
        self.wait()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        review_log("stderr", &self.stop().stderr);
    }
}

impl Ended {
    #[track_caller]
    pub fn succeeds(self) -> String {
        assert_eq!(self.code, Some(0), "{self:?}");
        self.stdout.trim_end().into()
    }

    #[track_caller]
    pub fn fails(self, code: i32, reason: &str) {
        assert!(
            self.code == Some(code) && self.stderr.contains(reason),
            "expected {code}, {reason}: {self:?}"
        );
    }
}

#[track_caller]
pub fn tessera(line: &str) -> Ended {
    Process::start(line.split(' ')).wait()
}

pub struct Dev {
    process: Process,
    /// Nodes that the test started again.
    revived: Vec<Process>,
    line: String,
    /// The node that commands are sent to.
    pub via: &'static str,
    folder: TempDir,
}

impl Dev {
    pub fn start(options: &str) -> Self {
        Self::start_with(options, &[])
    }

    pub fn start_with(options: &str, variables: &[(&str, &str)]) -> Self {
        let folder = TempDir::new().unwrap();
        let line = format!("dev --dir {} --base-port {} {options}", folder.path().display(), free_ports());
        let process = Process::start_with(line.split(' '), variables);
        let mut dev = Self { process, revived: vec![], line, via: "n1", folder };
        dev.wait_for_listing();
        dev
    }

    pub fn stop(&mut self) {
        self.process.stop().succeeds();
    }

    pub fn restart(&mut self) {
        self.stop();
        fs::remove_file(self.listing_path()).unwrap();
        self.process = Process::start(self.line.split(' '));
        self.wait_for_listing();
    }

    fn wait_for_listing(&mut self) {
        eventually("the nodes serve", || {
            assert!(self.process.child.try_wait().unwrap().is_none(), "`tessera dev` ended");
            self.listing_path().exists().then_some(())
        });
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    fn listing_path(&self) -> PathBuf {
        self.folder().join("cluster.json")
    }

    /// The entries of `cluster.json`.
    pub fn nodes(&self) -> Vec<Value> {
        let listing: Value = serde_json::from_slice(&fs::read(self.listing_path()).unwrap()).unwrap();
        listing["nodes"].as_array().unwrap().clone()
    }

    pub fn node(&self, name: &str) -> Value {
        self.nodes().into_iter().find(|node| node["name"] == name).unwrap()
    }

    pub fn address(&self) -> String {
        self.node(self.via)["addr"].as_str().unwrap().into()
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        let pid = self.node(name)["pid"].as_i64().unwrap();
        kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
    }

    pub fn wait_for_end(&self, name: &str) {
        eventually("the node ends", || {
            self.process.stderr().contains(&format!("{name} has ended")).then_some(())
        });
    }

    pub fn revive(&mut self, name: &str) {
        self.revived.push(self.start_again(name));
    }

    pub fn have_all_revived_logged(&self, words: &str) -> bool {
        self.revived.iter().all(|process| process.stderr().contains(words))
    }

    pub fn stop_last_revived(&mut self) {
        self.revived.pop().expect("a node was started again").stop();
    }

    pub fn start_again(&self, name: &str) -> Process {
        Process::start(strings(&self.node(name)["argv"]).into_iter().skip(1))
    }

    pub fn start_without_seeds(&self, name: &str) -> Process {
        let node = self.node(name);
        let mut arguments = strings(&node["argv"]);
        let at = arguments.iter().position(|&it| it == "--join").unwrap();
        arguments.drain(at..at + 2);
        Process::start(arguments.into_iter().skip(1))
    }

    pub fn spawn<'a>(&self, arguments: impl IntoIterator<Item = &'a str>) -> Process {
        let address = self.address();
        let arguments: Vec<_> = arguments.into_iter().collect();
        let admin = self.certs("admin");
        let variables = Vec::from_iter(admin.exists().then(|| ("TESSERA_CERTS", admin.to_str().unwrap())));
        Process::start_with(arguments.into_iter().chain(["--addr", &address]), &variables)
    }

    /// A holder's folder, in a cluster with TLS.
    pub fn certs(&self, holder: &str) -> PathBuf {
        self.folder().join("certs").join(holder)
    }

    /// Runs `tessera cert` with the cluster's authority.
    pub fn certify(&self, line: &str) {
        tessera(&format!("cert {line} --dir {}", self.certs("").display())).succeeds();
    }

    #[track_caller]
    pub fn run_as(&self, holder: &str, line: &str) -> Ended {
        self.run(&format!("{line} --certs {}", self.certs(holder).display()))
    }

    pub fn text(&self, name: &str, field: &str) -> String {
        self.node(name)[field].as_str().unwrap().into()
    }

    pub fn log(&self, name: &str) -> String {
        fs::read_to_string(self.text(name, "log")).unwrap()
    }

    #[track_caller]
    pub fn wait_for_log(&self, name: &str, words: &str) {
        eventually(&format!("{name} logs: {words}"), || self.log(name).contains(words).then_some(()));
    }

    #[track_caller]
    pub fn run(&self, line: &str) -> Ended {
        self.spawn(line.split(' ')).wait()
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{line} --json")).succeeds()).unwrap()
    }

    /// As `status --json` lists them, the system range included.
    pub fn ranges(&self) -> Vec<Value> {
        self.json("status")["ranges"].as_array().unwrap().clone()
    }

    /// `status` stops listing a lost member at once, but the map keeps it until its replicas have been replaced.
    pub fn wait_until_forgotten(&self, name: &str) {
        let tls = tessera_client::Tls::load(self.certs("admin")).ok();
        let map = async || {
            let mut admin = tessera_client::admin(&self.address(), tls.as_ref()).unwrap();
            let status = admin.status(tessera_api::pb::StatusRequest::default()).await.unwrap();
            tessera_api::decode_map(&status.get_ref().map).unwrap()
        };
        let runtime = tokio::runtime::Runtime::new().unwrap();
        eventually("the map has forgotten the node", || {
            runtime.block_on(map()).members().all(|member| member.profile.name != name).then_some(())
        });
    }

    /// The nodes that have a replica of the range, and those that have none.
    pub fn placement(&self, range: &Value) -> (Vec<String>, Vec<String>) {
        let names = self.nodes().into_iter().map(|node| node["name"].as_str().unwrap().to_owned());
        names.partition(|name| strings(&range["replicas"]).contains(&name.as_str()))
    }

    /// Moves the range to these nodes.
    pub fn place(&self, range: &Value, wanted: &[&str]) {
        let holders = strings(&range["replicas"]);
        let leavers = holders.iter().filter(|node| !wanted.contains(node));
        for (from, to) in leavers.zip(wanted.iter().filter(|node| !holders.contains(node))) {
            self.run(&format!("range move {} --from {from} --to {to}", range["id"])).succeeds();
        }
    }

    /// Expects a refusal that leaves the map as it was.
    #[track_caller]
    pub fn refuses(&self, line: &str, code: i32, reason: &str) {
        let before = self.json("status");
        self.run(line).fails(code, reason);
        let after = self.json("status");
        let flagged = slow_nodes(&before).symmetric_difference(&slow_nodes(&after)).count();
        let is_explained = (1..=flagged as u64).contains(&(epoch(&after) - epoch(&before)));
        assert!(after["map_hash"] == before["map_hash"] || is_explained, "{after}");
    }

    /// Expects that the map is the first, apart from the nodes that have flagged themselves as slow.
    #[track_caller]
    pub fn has_its_first_map(&self) {
        let status = self.json("status");
        assert!(epoch(&status) <= 1 + slow_nodes(&status).len() as u64, "{status}");
    }
}

fn epoch(status: &Value) -> u64 {
    status["epoch"].as_u64().unwrap()
}

/// A node that is short of CPU for a moment flags itself, in an epoch of its own, even with the autopilot off.
fn slow_nodes(status: &Value) -> BTreeSet<&str> {
    let slow = status["nodes"].as_array().unwrap().iter().filter(|node| node["flag"] == "slow");
    slow.map(|node| node["name"].as_str().unwrap()).collect()
}

impl Drop for Dev {
    fn drop(&mut self) {
        self.process.stop();
        for log in fs::read_dir(self.folder()).unwrap().flatten().map(|entry| entry.path().join("log")) {
            fs::read_to_string(&log).iter().for_each(|text| review_log(&log.display().to_string(), text));
        }
    }
}

pub fn strings(list: &Value) -> Vec<&str> {
    list.as_array().unwrap().iter().map(|item| item.as_str().unwrap()).collect()
}

#[test]
#[should_panic = "tells of a panic"]
fn a_panic_in_a_node_s_log_fails_its_test() {
    let dev = Dev::start("--nodes 3");
    let mut log = fs::File::options().append(true).open(dev.text("n2", "log")).unwrap();
    log.write_all(b"thread 'core' panicked\n").unwrap();
}

/// How often the node has counted that event, or 0 if it does not answer.
pub fn counter(node: &Value, event: &str) -> u64 {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut admin = tessera_client::admin(node["addr"].as_str().unwrap(), None).unwrap();
        let report = admin.report(tessera_api::pb::ReportRequest::default()).await;
        report.ok().and_then(|report| report.get_ref().counters.get(event).copied()).unwrap_or(0)
    })
}
