//! What a node does with the data folder that it is given.

#[path = "data_folder/foreign_parts.rs"]
mod foreign_parts;

use std::fs;
use std::mem::ManuallyDrop;
use std::net::TcpListener;
use std::os::fd::{FromRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tempfile::TempDir;
use tessera_map::{Map, Profile, Settings};
use tessera_model::*;
use tessera_node::{Error, Handle, Meter, Options, Resources, Running, start};
use tessera_protocol::disk::{Completion, ReadId, ReadWork};
use tessera_protocol::report::{Condition, Event, Report};
use tessera_protocol::{Config, Limits, Overrule, Timing, Trust};

thread_local! {
    /// Each test has a thread of its own, so its nodes' anchors go when it ends.
    static ANCHORS: TempDir = TempDir::with_prefix_in("tessera-test-", "/dev/shm").unwrap();
}

/// Below the ports of outgoing connections, one of which could take it while its node is down.
/// Whoever holds an even port owns the odd one after it.
fn free_address() -> String {
    let mut claims =
        (32_000..32_700).step_by(2).filter_map(|port| TcpListener::bind(("127.0.0.1", port)).ok());
    let claim = Box::leak(Box::new(claims.next().expect("there are free ports")));
    format!("127.0.0.1:{}", claim.local_addr().unwrap().port() + 1)
}

fn options(folder: &Path, name: &str) -> Options {
    let address = free_address();
    let profile = Profile {
        name: name.into(),
        zone: name.into(),
        peer_address: address.as_str().into(),
        client_address: format!("{name}:1").into(),
        http_address: format!("{name}:2").into(),
    };
    Options {
        data_dir: folder.join(name),
        config: Config {
            profile,
            seeds: vec![],
            timing: Timing::default(),
            limits: Limits::default(),
            lanes: Default::default(),
        },
        peer_listen: address,
        tls: None,
        resources: Resources { anchors: ANCHORS.with(|folder| folder.path().into()), ..Resources::small() },
    }
}

#[track_caller]
fn eventually<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> impl Future<Output = T> {
    let caller = std::panic::Location::caller();
    let attempts = async move {
        loop {
            match attempt().await {
                Some(result) => return result,
                None => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    };
    let in_time = tokio::time::timeout(Duration::from_secs(60), attempts);
    async move { in_time.await.unwrap_or_else(|_| panic!("what {caller} waits for should have happened by now")) }
}

/// Three nodes that hold one key.
struct Cluster {
    options: Vec<Options>,
    nodes: Vec<(Handle, Running)>,
    _folder: TempDir,
}

impl Cluster {
    async fn found() -> Self {
        Self::found_with(Limits::default()).await
    }

    async fn found_with(limits: Limits) -> Self {
        Self::found_under(Settings::default(), limits).await
    }

    async fn found_under(settings: Settings, limits: Limits) -> Self {
        let folder = TempDir::new().unwrap();
        let mut options: Vec<_> = ["a", "b", "c"].map(|name| options(folder.path(), name)).into();
        let seeds: Vec<_> = options.iter().map(|node| node.config.profile.peer_address.clone()).collect();
        options
            .iter_mut()
            .for_each(|node| (node.config.seeds, node.config.limits) = (seeds.clone(), limits.clone()));
        let nodes: Vec<_> = options.iter().map(|options| start(options.clone()).unwrap()).collect();

        let mut founders = Vec::new();
        for (node, _) in &nodes {
            founders.push(eventually(async || node.candidate().await.ok()?).await);
        }
        let layout = [Span::data(), Span::system()].map(|span| (span, (1..=3).map(NodeId).collect()));
        let map = Map::found(ClusterId(7), settings, founders, layout.into());
        assert_eq!(nodes[0].0.found(map).await, Ok(true));
        for (node, _) in &nodes {
            eventually(async || node.report().await.serving.then_some(())).await;
        }

        put_the_key(&nodes[0].0, 0).await;
        Self { options, nodes, _folder: folder }
    }

    /// Stops the last node, and returns its data folder.
    async fn stop_one(&mut self) -> PathBuf {
        let (node, running) = self.nodes.pop().unwrap();
        node.shut_down();
        assert_eq!(node.submit(get()).await, Err(Failure::NotServing));
        running.wait().await.unwrap();
        self.options[self.nodes.len()].data_dir.clone()
    }

    fn start_one(&mut self) -> Handle {
        self.nodes.push(start(self.options[self.nodes.len()].clone()).unwrap());
        self.nodes.last().unwrap().0.clone()
    }

    /// One more incarnation of all nodes, in which the last executes so many writes. Their folders may be copies.
    async fn live_again(&mut self, writes: u128) {
        let nodes = [(); 3].map(|()| self.start_one());
        for node in &nodes {
            let incarnation = eventually(async || node.report().await.incarnation).await;
            node.overrule(Overrule::TrustLife(incarnation, Trust::Suspect)).await.unwrap();
        }
        for number in 1..=writes {
            put_the_key(&nodes[2], number).await;
        }
        self.stop().await;
    }

    /// Puts a copy of that store's `part` in the place of the last node's, which must refuse it and keep its disk.
    async fn check_refuses(&mut self, store: &Path, part: &str) {
        let (folder, aside) = (&self.options[2].data_dir, TempDir::new_in(self._folder.path()).unwrap());
        let place = folder.join("current/store").join(part);
        fs::rename(&place, aside.path().join("own")).unwrap();
        copy_folder(&store.join(part), &place);
        // A refusal must not make the store the node's own.
        for _ in 0..2 {
            let (_node, running) = start(self.options[2].clone()).unwrap();
            let end = tokio::time::timeout(Duration::from_secs(60), running.wait()).await;
            assert!(matches!(end, Ok(Err(Error::Mismatched(_)))), "{end:?}");
        }
        assert!(!folder.join("set-aside").exists());
        fs::remove_dir_all(&place).unwrap();
        fs::rename(aside.path().join("own"), place).unwrap();
    }

    async fn stop(&mut self) {
        while !self.nodes.is_empty() {
            self.stop_one().await;
        }
    }
}

async fn put_the_key(node: &Handle, number: u128) {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis();
    let id = RequestId { home: Key::new("key"), uuid: Uuid((now << 80 | number).to_be_bytes()) };
    let operations = vec![Operation::Put(Key::new("key"), Value::new("value"))];
    let put = Request::Transact(Transaction { id: Some(id), guards: vec![], operations });
    eventually(async || node.submit(put.clone()).await.ok()).await;
}

fn get() -> Request {
    Request::Transact(Transaction { operations: vec![Operation::Get(Key::new("key"))], ..Default::default() })
}

async fn assert_reads_the_key(node: &Handle) {
    let answer = eventually(async || node.submit(get()).await.ok()).await;
    let Answer::Ran { results, .. } = answer else { panic!("a read was answered with {answer:?}") };
    assert_eq!(results[0].entries[0].1.value, Value::new("value"));
}

/// After the damage, the node must keep the data aside and come back as a new member.
async fn check_returns_as_a_new_member(damage: impl FnOnce(&Path)) {
    let mut cluster = Cluster::found().await;
    let folder = cluster.stop_one().await;
    damage(&folder.join("current"));
    let node = cluster.start_one();
    assert_reads_the_key(&node).await;
    assert_eq!(node.report().await.id, Some(NodeId(4)));
    assert_eq!(node.meters().get(Meter::DisksSetAside), 1);
    assert!(folder.join("set-aside/1").is_dir());
    cluster.stop().await;
}

/// After the damage, the node must come back as itself, with every range whole.
async fn check_keeps_its_identity(damage: impl FnOnce(&Path)) {
    let mut cluster = Cluster::found().await;
    let folder = cluster.stop_one().await;
    damage(&folder.join("current"));
    let node = cluster.start_one();
    let is_whole =
        |report: Report| report.serving && report.ranges.iter().all(|it| it.condition == Condition::Current);
    eventually(async || is_whole(node.report().await).then_some(())).await;
    assert_reads_the_key(&node).await;
    assert_eq!(node.report().await.id, Some(NodeId(3)));
    assert!(!folder.join("set-aside").exists());
    cluster.stop().await;
}

fn overwrite_files(folder: &Path) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            overwrite_files(&path);
        } else {
            let bytes: Vec<u8> = fs::read(&path).unwrap().iter().map(|byte| !byte).collect();
            fs::write(path, bytes).unwrap();
        }
    }
}

/// Not by `cp`: until a child has started, it holds the locks and ports of all the other tests' nodes.
fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        if entry.path().is_dir() {
            copy_folder(&entry.path(), &to.join(entry.file_name()));
        } else {
            fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
        }
    }
}

#[test]
fn a_folder_of_other_files_is_refused_and_untouched() {
    let folder = TempDir::new().unwrap();
    let options = options(folder.path(), "a");
    fs::create_dir(&options.data_dir).unwrap();
    fs::write(options.data_dir.join("thesis.txt"), "the only copy").unwrap();
    assert!(matches!(start(options.clone()), Err(Error::NotOurs(_))));
    assert_eq!(fs::read_dir(&options.data_dir).unwrap().count(), 1);
}

#[test]
fn a_later_format_is_refused() {
    let folder = TempDir::new().unwrap();
    let options = options(folder.path(), "a");
    fs::create_dir(&options.data_dir).unwrap();
    fs::write(options.data_dir.join("FORMAT"), "tessera data folder, format 99\n").unwrap();
    assert!(matches!(start(options), Err(Error::UnknownFormat(_))));
}

#[test]
fn an_earlier_format_is_refused_and_no_upgrade_is_offered() {
    let folder = TempDir::new().unwrap();
    let options = options(folder.path(), "a");
    fs::create_dir(&options.data_dir).unwrap();
    fs::write(options.data_dir.join("FORMAT"), "tessera data folder, format 4\n").unwrap();
    let Err(error @ Error::UnknownFormat(_)) = start(options.clone()) else { panic!("it was not refused") };
    assert!(error.to_string().ends_with("start the node with the version that wrote it"), "{error}");
    assert_eq!(fs::read_dir(&options.data_dir).unwrap().count(), 1);
}

#[tokio::test]
async fn a_folder_is_locked_until_its_node_has_stopped() {
    let folder = TempDir::new().unwrap();
    for _ in 0..2 {
        let (node, running) = start(options(folder.path(), "a")).unwrap();
        assert!(matches!(start(options(folder.path(), "a")), Err(Error::Locked(_))));
        node.shut_down();
        running.wait().await.unwrap();
    }
}

#[tokio::test]
async fn a_cluster_starts_again_from_its_folders() {
    let mut cluster = Cluster::found().await;
    cluster.stop().await;
    let nodes = [(); 3].map(|()| cluster.start_one());
    for (id, node) in (1..).zip(nodes) {
        assert_reads_the_key(&node).await;
        assert_eq!(node.report().await.id, Some(NodeId(id)));
    }
    cluster.stop().await;
}

#[tokio::test]
async fn a_missing_journal_is_not_trusted() {
    check_returns_as_a_new_member(|disk| fs::remove_dir_all(disk.join("journal")).unwrap()).await;
}

#[tokio::test]
async fn a_missing_store_costs_no_promise() {
    check_keeps_its_identity(|disk| fs::remove_dir_all(disk.join("store")).unwrap()).await;
}

#[tokio::test]
async fn a_store_ahead_of_its_journal_is_not_trusted() {
    check_returns_as_a_new_member(|disk| {
        fs::remove_dir_all(disk.join("journal")).unwrap();
        fs::create_dir(disk.join("journal")).unwrap();
    })
    .await;
}

#[tokio::test]
async fn another_nodes_store_is_refused_and_so_are_its_rows_alone() {
    let mut cluster = Cluster::found().await;
    cluster.stop().await;
    let theirs = cluster.options[0].data_dir.join("current/store");
    cluster.check_refuses(&theirs, "").await;
    cluster.check_refuses(&theirs, "rows-v2").await;
    cluster.live_again(1).await;
}

#[tokio::test]
async fn a_store_from_an_incarnation_that_the_journal_never_had_is_refused() {
    let mut cluster = Cluster::found().await;
    cluster.stop().await;
    let originals = cluster.options.clone();
    for Options { data_dir, resources, .. } in &mut cluster.options {
        copy_folder(data_dir, &data_dir.with_extension("fork"));
        (*data_dir, resources.anchors) =
            (data_dir.with_extension("fork"), data_dir.with_extension("no-anchors"));
    }
    // A node can answer from its peers' results, and stop before its own store has had a write of that incarnation.
    let has_forked = |Options { data_dir, resources, .. }: &Options| {
        let store = tessera_store::Store::open(&data_dir.join("current/store"), &resources.store).unwrap();
        store.authors().of(store.reach().unwrap()).is_some_and(|author| author.first.0 > 1)
    };
    for incarnations in 1.. {
        cluster.live_again(2).await;
        if has_forked(&cluster.options[2]) {
            break;
        }
        assert!(incarnations < 20, "the store names no later incarnation as its author");
    }
    let fork = std::mem::replace(&mut cluster.options, originals)[2].data_dir.join("current/store");
    cluster.live_again(300).await;
    cluster.check_refuses(&fork, "").await;
}

#[tokio::test]
async fn an_older_store_of_the_nodes_own_is_brought_up_to_date() {
    let mut cluster = Cluster::found().await;
    cluster.stop().await;
    let store = cluster.options[2].data_dir.join("current/store");
    let old = cluster.options[2].data_dir.with_extension("old");
    copy_folder(&store, &old);
    // The journal reaches back to it after one incarnation, and no longer after two more.
    for incarnations in [1, 2] {
        for _ in 0..incarnations {
            cluster.live_again(2).await;
        }
        fs::remove_dir_all(&store).unwrap();
        copy_folder(&old, &store);
    }
    let [.., node] = [(); 3].map(|()| cluster.start_one());
    eventually(async || (node.report().await.counters.get(Event::LostRowsReplaced) == 2).then_some(())).await;
    cluster.stop().await;
    cluster.live_again(1).await;
    assert!(!cluster.options[2].data_dir.join("set-aside").exists());
}

#[tokio::test]
async fn a_damaged_journal_is_not_trusted() {
    check_returns_as_a_new_member(|disk| overwrite_files(&disk.join("journal"))).await;
}

/// Makes every read of the tables that are open under the folder fail, as a disk's do.
#[expect(unsafe_code, reason = "the descriptors are RocksDB's")]
fn fail_reads_of_open_tables(folder: &Path) {
    // Nothing is mapped at the low addresses of a process.
    let unreadable = fs::File::open("/proc/self/mem").unwrap();
    let is_table = |file: PathBuf| file.starts_with(folder) && file.extension() == Some("sst".as_ref());
    for link in fs::read_dir("/proc/self/fd").unwrap().flatten() {
        if fs::read_link(link.path()).is_ok_and(is_table) {
            // SAFETY: an idle store keeps its tables open, and the descriptor is not closed here.
            let table = unsafe { OwnedFd::from_raw_fd(link.file_name().to_string_lossy().parse().unwrap()) };
            rustix::io::dup2(&unreadable, &mut ManuallyDrop::new(table)).unwrap();
        }
    }
}

fn has_the_key(store: &Path) -> bool {
    let store = tessera_store::Store::open(store, &Resources::small().store).unwrap();
    let loaded = store.read(ReadWork::Load(vec![(ReadId(0), Cell::Value(Key::new("key")))]));
    matches!(loaded.unwrap(), Completion::Loaded(rows) if rows[0].1.is_some())
}

#[tokio::test]
async fn a_failed_read_of_a_table_that_proves_sound_costs_nothing_and_ends_no_node() {
    let mut cluster = Cluster::found().await;
    // A node can answer from its peers' results, and stop before its own tables have the row. No scan would then read them.
    let folder = eventually(async || {
        assert_reads_the_key(&cluster.nodes[2].0).await;
        let folder = cluster.stop_one().await;
        let has_the_key = has_the_key(&folder.join("current/store"));
        cluster.start_one();
        has_the_key.then_some(folder)
    })
    .await;
    let node = cluster.nodes[2].0.clone();
    eventually(async || node.report().await.serving.then_some(())).await;
    fail_reads_of_open_tables(&folder.canonicalize().unwrap());
    let scan = Scan { span: Span::data(), limit: 1, reverse: false };
    let scan =
        Request::Transact(Transaction { operations: vec![Operation::Scan(scan)], ..Default::default() });
    eventually(async || {
        _ = node.submit(scan.clone()).await;
        (node.meters().get(Meter::StoreRepairs) > 0).then_some(())
    })
    .await;
    assert_reads_the_key(&node).await;
    assert!(!folder.join("current/store/damaged").exists());
    cluster.stop().await;
}

#[tokio::test]
async fn a_damaged_store_costs_no_promise() {
    check_keeps_its_identity(|disk| overwrite_files(&disk.join("store"))).await;
}

#[tokio::test]
async fn a_rolled_back_disk_is_set_aside_while_the_node_runs() {
    let mut cluster = Cluster::found().await;
    let folder = cluster.stop_one().await;
    let old = folder.with_extension("old");
    copy_folder(&folder, &old);
    let node = cluster.start_one();
    eventually(async || node.report().await.serving.then_some(())).await;
    cluster.stop_one().await;

    fs::remove_dir_all(&folder).unwrap();
    fs::rename(&old, &folder).unwrap();
    let node = cluster.start_one();
    eventually(async || (node.report().await.id == Some(NodeId(4))).then_some(())).await;
    assert_reads_the_key(&node).await;
    assert!(folder.join("set-aside/1").is_dir());
    cluster.stop().await;
}

#[tokio::test]
async fn a_store_that_the_journal_cannot_rebuild_is_filled_by_copies() {
    let mut cluster = Cluster::found_with(Limits { checkpoint_bytes: 1 << 10, ..Limits::default() }).await;
    let node = cluster.nodes[2].0.clone();
    // Reads of two keys are journaled, and so bring on the checkpoints that trim the journal.
    let operations = ["key", "other"].map(|key| Operation::Get(Key::new(key))).into();
    let reads = Request::Transact(Transaction { operations, ..Default::default() });
    eventually(async || {
        node.submit(reads.clone()).await.ok()?;
        (node.report().await.counters.get(Event::Checkpoint) > 1).then_some(())
    })
    .await;
    fs::remove_dir_all(cluster.stop_one().await.join("current/store")).unwrap();

    let node = cluster.start_one();
    eventually(async || (node.report().await.counters.get(Event::LostRowsReplaced) == 2).then_some(())).await;
    assert_reads_the_key(&node).await;
    assert_eq!(node.report().await.id, Some(NodeId(3)));
    cluster.stop().await;
}

#[tokio::test]
async fn a_node_whose_indexes_have_used_up_their_memory_says_so_in_the_map_until_it_gets_more() {
    let settings = Settings { autopilot: tessera_map::Autopilot::ON, ..Settings::default() };
    let mut cluster = Cluster::found_under(settings, Limits::default()).await;
    let usual = cluster.options[2].resources.store.clone();
    // Without a row it would have no table, and so no index.
    let last = cluster.nodes[2].0.clone();
    let range = last.map().borrow().as_ref().unwrap().range_of(b"key").id;
    let has_applied = |it: &tessera_protocol::report::RangeReport| it.range == range && it.applied > 0;
    eventually(async || last.report().await.ranges.iter().any(has_applied).then_some(())).await;
    for (store, lacks_memory) in
        [(tessera_store::Options { index_bytes: 100, cache_bytes: 0, ..usual.clone() }, true), (usual, false)]
    {
        cluster.stop_one().await;
        cluster.options[2].resources.store = store;
        let node = cluster.start_one();
        let flags = || {
            Some(Vec::from_iter(
                node.map().borrow().as_ref()?.members().map(|it| it.room.condition.lacks_memory),
            ))
        };
        eventually(async || flags().filter(|flags| *flags == [false, false, lacks_memory])).await;
    }
}
