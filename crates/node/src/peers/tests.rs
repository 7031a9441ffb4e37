use std::cell::Cell;
use std::future::pending;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::mpsc;
use std::time::SystemTime;

use tessera_access::{Authority, Holder, Identity, Role};
use tessera_map::Candidate;
use tessera_map::ClusterVersion;
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
use tokio::time::{Instant, advance, timeout};

use super::frames::Frames;
use super::gate::Signer;
use super::outbox::Link;
use super::wire::Error as WireError;
use super::*;

#[derive(Debug, PartialEq)]
enum Heard {
    Message(String),
    Unreachable,
}

struct Ear(mpsc::Sender<Heard>);

impl Recipient for Ear {
    type Message = String;

    fn weight(message: &String) -> usize {
        message.len()
    }

    fn author<'a>(_: &'a String, _: Option<&'a Map>) -> Option<&'a str> {
        None
    }

    /// A packet is written as "CLUSTER/NODE".
    fn addressee(message: &String) -> Option<(ClusterId, NodeId)> {
        let (cluster, node) = message.split_once('/')?;
        Some((ClusterId(cluster.parse().ok()?), NodeId(node.parse().ok()?)))
    }

    fn dismissed(&self) {}

    async fn deliver(&self, messages: Vec<String>, _: usize) {
        messages.into_iter().for_each(|message| _ = self.0.send(Heard::Message(message)));
    }

    fn unreachable(&self, _: &Address) {
        _ = self.0.send(Heard::Unreachable);
    }
}

struct End {
    peers: Peers<Ear>,
    address: Address,
    heard: mpsc::Receiver<Heard>,
    runtime: runtime::Runtime,
}

impl End {
    fn on(address: &str) -> Self {
        Self::run_by(runtime::Runtime::new().unwrap(), address, None)
    }

    fn run_by(runtime: runtime::Runtime, address: &str, tls: Option<Tls>) -> Self {
        let listener = TcpListener::bind(address).unwrap();
        let address = listener.local_addr().unwrap().to_string().into();
        let (ear, heard) = mpsc::channel();
        let peers = Peers::start(
            runtime.handle().clone(),
            listener,
            profile("me", "here"),
            tls,
            &Resources::default(),
            Arc::new(Ear(ear)),
            Arc::default(),
        );
        Self { peers: peers.unwrap(), address, heard, runtime }
    }

    fn new() -> Self {
        Self::on("127.0.0.1:0")
    }

    fn send(&self, to: &Address, message: &str) {
        self.peers.send(vec![(to.clone(), message.into())]);
    }

    #[track_caller]
    fn hears(&self, message: &str) {
        assert!(self.next() == Heard::Message(message.into()));
    }

    #[track_caller]
    fn next(&self) -> Heard {
        self.heard.recv_timeout(Duration::from_secs(60)).unwrap()
    }
}

fn profile(name: &str, peer_address: &str) -> Profile {
    let [client_address, http_address] = Default::default();
    Profile {
        name: name.into(),
        zone: "z".into(),
        peer_address: peer_address.into(),
        client_address,
        http_address,
    }
}

fn shared(queue_bytes_max: usize) -> Shared<Ear> {
    Shared::new(
        Arc::new(Ear(mpsc::channel().0)),
        profile("me", "here"),
        None,
        queue_bytes_max,
        Arc::default(),
    )
}

/// Returns the link if it is new.
fn push(outbox: &Outbox<String>, message: String, weight: usize) -> Option<Arc<Link<String>>> {
    match outbox.push("peer".into(), message, weight) {
        Needs::Task(link) => return Some(link),
        Needs::Waking(link) => link.arrival.notify_one(),
    }
    None
}

fn frame(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    wire::encode(message, &mut bytes).unwrap();
    bytes
}

/// That of a node without a map.
const PROTOCOL: u32 = 10;

fn greeting(version: u32) -> Vec<u8> {
    let newest = u64::from(ClusterVersion::NEWEST.number());
    [&b"tessera\n"[..], &version.to_le_bytes(), &[0], &newest.to_le_bytes()].concat()
}

#[test]
fn a_connection_whose_packets_are_dropped_is_bypassed_before_its_peer_counts_as_unreachable() {
    let (sender, listener) = (End::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = listener.local_addr().unwrap().to_string().into();
    let accept_until = |message: &str| {
        let (mut stream, mut bytes) = (listener.accept().unwrap().0, vec![]);
        stream.write_all(&greeting(PROTOCOL)).unwrap();
        while !bytes.ends_with(&frame(&message)) {
            assert_eq!(Read::take(&stream, 1).read_to_end(&mut bytes).unwrap(), 1);
        }
        stream
    };
    sender.send(&address, "before");
    let stalled = accept_until("before");
    drop_all_packets(&stalled);
    let _open = std::thread::scope(|scope| {
        let bypass = scope.spawn(|| accept_until("during"));
        while !bypass.is_finished() {
            sender.send(&address, "during");
            std::thread::sleep(Duration::from_millis(10));
        }
        bypass.join().unwrap()
    });
    assert_eq!(sender.heard.try_recv().ok(), None);
}

#[test]
fn a_frame_is_decoded_only_when_whole() {
    let bytes = [frame(&"one"), frame(&"two")].concat();
    for length in 0..bytes.len() / 2 {
        assert_eq!(wire::decode::<String>(&mut &bytes[..length]), Ok(None));
    }
    let mut rest = &bytes[..];
    assert_eq!(wire::decode(&mut rest), Ok(Some("one".to_string())));
    assert_eq!(rest, frame(&"two"));
}

#[test]
fn no_flipped_bit_yields_a_message() {
    for bit in 0..frame(&"message").len() * 8 {
        let mut bytes = frame(&"message");
        bytes[bit / 8] ^= 1 << (bit % 8);
        assert!(!matches!(wire::decode::<String>(&mut &bytes[..]), Ok(Some(_))), "bit {bit}");
    }
}

#[test]
fn a_bad_frame_says_what_is_wrong() {
    let decode = |bytes: Vec<u8>| wire::decode::<String>(&mut &bytes[..]).unwrap_err();
    assert_eq!(decode(vec![0xFF; 4]), WireError::Oversized(u32::MAX as usize));
    assert_eq!(decode(vec![0; 12]), WireError::Checksum);
    assert_eq!(decode(frame(&u64::MAX)), WireError::Malformed);
    assert_eq!(decode(frame(&("message", "and more"))), WireError::Malformed);
}

/// A message that has waited for seconds is dropped, as on a crowded machine it may have. So the clocks stand still.
#[test]
fn messages_of_any_size_arrive_in_order() {
    let paused = || runtime::Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
    let [sender, receiver] = [(); 2].map(|()| End::run_by(paused(), "127.0.0.1:0", None));
    let message = |number: usize| number.to_string().repeat(if number == 500 { 10 << 20 } else { number });
    std::thread::scope(|scope| {
        let _running = [&sender.runtime, &receiver.runtime].map(|runtime| {
            // A paused clock leaps to the next timer, unless a blocking task is under way.
            let (running, end) = mpsc::channel::<()>();
            let task = runtime.spawn_blocking(move || end.recv());
            scope.spawn(|| runtime.block_on(task));
            running
        });
        let _clock = sender.runtime.enter();
        (0..1000).for_each(|number| sender.send(&receiver.address, &message(number)));
        (0..1000).for_each(|number| receiver.hears(&message(number)));
    });
}

#[test]
fn connections_keep_their_order_while_they_change_threads() {
    change_threads_under_traffic(None);
}

#[test]
fn connections_change_threads_under_tls_too() {
    let (folder, expires) = (tempfile::tempdir().unwrap(), SystemTime::now() + Duration::from_secs(86_400));
    let authority = Authority::create(&folder.path().join("certs"), expires).unwrap();
    let issued = authority.issue(
        &Identity { name: "me".into(), role: Role::Node, prefixes: vec![], expires },
        &["127.0.0.1".into()],
    );
    change_threads_under_traffic(Some(Tls::load(issued.unwrap()).unwrap()));
}

fn change_threads_under_traffic(tls: Option<Tls>) {
    let [hot, others @ ..] =
        [(); 6].map(|()| End::run_by(runtime::Runtime::new().unwrap(), "127.0.0.1:0", tls.clone()));
    others.iter().for_each(|other| other.peers.set_map(Some(&map_at(ClusterVersion::V9))));
    let message =
        |number: usize| number.to_string().repeat(if number.is_multiple_of(97) { 100_000 } else { 1 });
    for round in 0..30 {
        let numbers = round * 20..(round + 1) * 20;
        for number in numbers.clone() {
            for (offset, end) in others.iter().chain([&hot]).enumerate() {
                end.peers.pool().set_threads((number / 3 + offset) % (THREADS_MAX + 1)).unwrap();
            }
            hot.peers.send(others.iter().map(|other| (other.address.clone(), message(number))).collect());
        }
        others.iter().for_each(|other| numbers.clone().for_each(|number| other.hears(&message(number))));
    }
    assert_eq!(hot.peers.shared.meters.get(crate::Meter::ConnectionsOpened), 5);
}

#[test]
fn a_connection_that_has_moved_needs_its_former_thread_no_more() {
    let core = runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (sender, receiver) = (End::new(), End::run_by(core, "127.0.0.1:0", None));
    let exchange = || {
        sender.send(&receiver.address, "hello");
        receiver.hears("hello");
    };
    exchange();
    receiver.peers.pool().set_threads(1).unwrap();
    exchange();
    let ((began, beginning), (_ends, end)) = (mpsc::channel(), mpsc::channel::<()>());
    receiver.runtime.spawn(async move { (began.send(()), end.recv()) });
    beginning.recv().unwrap();
    exchange();
}

#[test]
fn bad_bytes_close_their_connection_and_no_other() {
    let (sender, receiver) = (End::new(), End::new());
    let bad_frames = [vec![0xFF; 4], vec![0; 12], frame(&u64::MAX)];
    let bad_greetings = [
        b"GET / HTTP/1.1\r\n\r\n".to_vec(),
        [greeting(ClusterVersion::NEWEST.number() + 2), frame(&"unheard")].concat(),
    ];
    for bytes in bad_frames.map(|frame| [greeting(PROTOCOL), frame].concat()).into_iter().chain(bad_greetings)
    {
        let mut stream = TcpStream::connect(&*receiver.address).unwrap();
        stream.write_all(&bytes).unwrap();
        let mut answer = Vec::new();
        _ = stream.read_to_end(&mut answer);
        assert!(greeting(PROTOCOL).starts_with(&answer), "a receipt means that the connection lived on");

        sender.send(&receiver.address, "still here");
        receiver.hears("still here");
    }
}

#[test]
fn only_another_cluster_is_refused() {
    let map_of = |cluster| Map::found(ClusterId(cluster), Default::default(), vec![], vec![]);
    let check = |ours: Option<u64>, theirs: Option<u64>, welcome| {
        let (sender, receiver) = (End::new(), End::new());
        sender.peers.set_map(ours.map(map_of).as_ref());
        receiver.peers.set_map(theirs.map(map_of).as_ref());
        sender.send(&receiver.address, "hello");
        if welcome { receiver.hears("hello") } else { assert_eq!(sender.next(), Heard::Unreachable) }
    };
    check(Some(1), Some(1), true);
    check(None, Some(1), true);
    check(Some(1), None, true);
    check(Some(0), Some(1), false);
}

fn map_at(version: ClusterVersion) -> Map {
    Map::found(ClusterId(1), Default::default(), vec![], vec![]).beginning_at(version)
}

#[test]
fn a_build_of_version_9_is_heard_until_version_10_begins() {
    for (protocol, place) in [(10, [9, 1, 0, 0, 0, 0, 0, 0, 0]), (8, [0, 9, 0, 0, 0, 0, 0, 0, 0])] {
        let receiver = End::new();
        let dial = || {
            let (mut stream, mut answer) = (TcpStream::connect(&*receiver.address).unwrap(), [0; 21]);
            stream.write_all(&[&b"tessera\n"[..], &[protocol, 0, 0, 0], &place].concat()).unwrap();
            stream.read_exact(&mut answer).unwrap();
            (stream, answer[8])
        };
        receiver.peers.set_map(Some(&map_at(ClusterVersion::V9)));
        let (mut early, before) = dial();
        early.write_all(&frame(&"heard")).unwrap();
        receiver.hears("heard");

        receiver.peers.set_map(Some(&map_at(ClusterVersion::V10)));
        let (late, after) = dial();
        assert_eq!([before, after], [10, 11]);
        for mut stream in [early, late] {
            _ = stream.write_all(&frame(&"unheard"));
            assert_eq!(stream.read(&mut [0]).unwrap_or(0), 0, "a receipt means that the connection lived on");
        }
    }
}

#[test]
fn under_a_map_that_is_too_old_to_serve_only_this_release_is_heard() {
    let (sender, receiver) = (End::new(), End::new());
    [&sender, &receiver].into_iter().for_each(|end| end.peers.set_map(Some(&map_at(ClusterVersion::V8))));
    for newest in [8, 9] {
        let (mut stream, mut answer) = (TcpStream::connect(&*receiver.address).unwrap(), [0; 21]);
        stream.write_all(&[&b"tessera\n"[..], &[9, 0, 0, 0, newest], &1u64.to_le_bytes()].concat()).unwrap();
        stream.read_exact(&mut answer).unwrap();
        _ = stream.write_all(&frame(&"unheard"));
        assert_eq!(stream.read(&mut [0]).unwrap_or(0), 0, "a receipt means that the connection lived on");
    }
    sender.send(&receiver.address, "heard");
    receiver.hears("heard");
}

#[test]
fn nodes_that_speak_version_10_keep_their_connection_when_it_begins() {
    let (sender, receiver) = (End::new(), End::new());
    for end in [&sender, &receiver, &sender] {
        sender.send(&receiver.address, "hello");
        receiver.hears("hello");
        end.peers.set_map(Some(&map_at(ClusterVersion::V10)));
    }
    assert_eq!(sender.peers.shared.meters.get(crate::Meter::ConnectionsOpened), 1);
}

#[test]
fn a_peer_that_dies_is_reported_and_reached_when_it_is_back() {
    let (sender, receiver) = (End::new(), End::new());
    let address = receiver.address.clone();
    sender.send(&address, "first");
    receiver.hears("first");
    drop(receiver);
    assert_eq!(sender.next(), Heard::Unreachable);

    let receiver = End::on(&address);
    sender.send(&address, "second");
    let mut heard = receiver.next();
    if heard == Heard::Message("first".into()) {
        heard = receiver.next();
    }
    assert_eq!(heard, Heard::Message("second".into()));
}

/// A dial that began while the machine was off is never answered, and the next ones are refused until the node listens.
#[tokio::test(start_paused = true)]
async fn a_peer_whose_machine_boots_during_a_dial_is_reached_at_once() {
    for boots_at in (1..2400).step_by(50).map(Duration::from_millis) {
        let (start, listens_at) = (Instant::now(), boots_at + Duration::from_millis(300));
        let dial = async || match start.elapsed() {
            now if now < boots_at => pending().await,
            now if now < listens_at => Err(io::ErrorKind::ConnectionRefused.into()),
            _ => Ok(()),
        };
        timeout(listens_at + Duration::from_millis(250), outgoing::keep_dialling(dial))
            .await
            .unwrap()
            .unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_dial_ends_as_it_would_alone() {
    for (millis, most_dials) in [(0, 1), (150, 1), (2500, 13)] {
        for end in [Ok(()), Err(io::ErrorKind::ConnectionRefused)] {
            let (start, takes, dials) = (Instant::now(), Duration::from_millis(millis), Cell::new(0));
            let dial = async || {
                dials.set(dials.get() + 1);
                tokio::time::sleep(takes).await;
                Ok(end?)
            };
            let ended = timeout(PATIENCE, outgoing::keep_dialling(dial)).await.unwrap();
            assert_eq!((ended.map_err(|error| error.kind()), start.elapsed()), (end, takes));
            assert!(dials.get() <= most_dials);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_connection_repeats_only_the_last_moment_of_the_one_before() {
    for (pause, repeated) in [(RECEIPT_DELAY / 5, frame(&"lost")), (PATIENCE, vec![])] {
        let (shared, mut frames) = (shared(1 << 20), Frames::new());
        let link = push(&shared.outbox, "lost".into(), 4).unwrap();
        let mut carry = async || {
            let ((near, mut far), mut bytes) = (duplex(1000), vec![]);
            let reading = async move {
                _ = timeout(RECEIPT_DELAY / 5, far.read_to_end(&mut bytes)).await;
                bytes
            };
            tokio::join!(
                outgoing::pump(near, pending, wire::Newest::OURS, None, &link, &mut frames, &shared),
                reading
            )
            .1
        };
        assert_eq!(carry().await, frame(&"lost"));
        advance(pause).await;
        push(&shared.outbox, "next".into(), 4);
        assert_eq!(carry().await, [repeated, frame(&"next")].concat());
    }
}

#[tokio::test(start_paused = true)]
async fn a_frozen_peer_is_given_up_whether_or_not_writes_block() {
    for bytes in [10, 10_000] {
        let shared = shared(1 << 20);
        let link = push(&shared.outbox, "x".repeat(bytes), bytes).unwrap();
        let (near, _frozen) = duplex(1000);
        let start = Instant::now();
        assert!(matches!(
            outgoing::pump(near, pending, wire::Newest::OURS, None, &link, &mut Frames::new(), &shared).await,
            Err(Break::Silent)
        ));
        assert!(start.elapsed() < 2 * PATIENCE);
    }
}

#[tokio::test(start_paused = true)]
async fn receipts_keep_a_connection_until_it_is_idle() {
    let shared = shared(1 << 20);
    let link = push(&shared.outbox, "hello".into(), 5).unwrap();
    let (mut near, far) = duplex(1000);
    let sending = async {
        wire::greet(&mut near, None, ClusterVersion::OLDEST).await?;
        outgoing::pump(near, pending, wire::Newest::OURS, None, &link, &mut Frames::new(), &shared).await
    };
    let receiving = async |account| incoming::receive(far, None, Holder::Strangers, &account, &shared).await;
    let (sent, received) = tokio::join!(sending, shared.meters.peer_budget().clone().run(receiving));
    let received = received.unwrap();
    assert!(matches!((sent, received), (Ok(()), Break::Closed)));
}

/// How many receipts come for 100 frames of 100 bytes, one a second.
async fn receipts_for(greeting: &[u8]) -> usize {
    let (shared, (mut near, far)) = (shared(0), duplex(1000));
    let sending = async {
        near.write_all(greeting).await.unwrap();
        for _ in 0..100 {
            near.write_all(&frame(&"x".repeat(87))).await.unwrap();
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        near.shutdown().await.unwrap();
        near.read_to_end(&mut vec![]).await.unwrap() - greeting.len()
    };
    let receiving = async |account| incoming::receive(far, None, Holder::Strangers, &account, &shared).await;
    tokio::join!(sending, shared.meters.peer_budget().clone().run(receiving)).0
}

#[tokio::test(start_paused = true)]
async fn few_frames_get_a_receipt() {
    assert_eq!(receipts_for(&greeting(PROTOCOL)).await, 3);
}

#[tokio::test(start_paused = true)]
async fn both_ends_agree_on_the_receipts_that_are_due() {
    for (bytes, pause_ms) in [(0, 20_000), (300, 4000), (4078, 4000), (1000, 170), (9000, 3600)] {
        let (shared, mut frames, (mut near, far)) = (shared(1 << 20), Frames::new(), duplex(1000));
        let me = Candidate { profile: profile("me", "here"), token: 1 };
        shared.gate.set_map(Some(&Map::found(ClusterId(1), Default::default(), vec![me], vec![])));
        let packet = "0".repeat(bytes) + "1/1";
        let link = push(&shared.outbox, packet.clone(), 1).unwrap();
        let talking = async {
            for _ in 0..50 {
                tokio::time::sleep(Duration::from_millis(pause_ms)).await;
                push(&shared.outbox, packet.clone(), 1);
            }
        };
        let sending = async {
            wire::greet(&mut near, None, ClusterVersion::OLDEST).await?;
            outgoing::pump(near, pending, wire::Newest::OURS, None, &link, &mut frames, &shared).await
        };
        let receiving =
            async |account| incoming::receive(far, None, Holder::Strangers, &account, &shared).await;
        tokio::select! {
            () = talking => {}
            end = sending => panic!("{bytes}: {end:?}"),
            end = shared.meters.peer_budget().clone().run(receiving) => panic!("{bytes}: {end:?}"),
        }
    }
}

#[test]
fn a_dead_path_is_reported_although_no_receipt_is_due() {
    let (sender, listener) = (End::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = listener.local_addr().unwrap().to_string().into();
    sender.send(&address, "before");
    let mut stream = listener.accept().unwrap().0;
    drop(listener);
    stream.write_all(&greeting(PROTOCOL)).unwrap();
    stream.read_exact(&mut [greeting(PROTOCOL), frame(&"before")].concat()).unwrap();
    stream.write_all(&[RECEIPT]).unwrap();
    drop_all_packets(&stream);
    sender.send(&address, "during");
    assert_eq!(sender.heard.recv_timeout(IDLE_MAX), Ok(Heard::Unreachable));
}

#[test]
fn a_peer_that_wakes_after_it_was_given_up_is_sent_nothing_stale() {
    let (sender, listener) = (End::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = listener.local_addr().unwrap().to_string().into();
    sender.send(&address, "lost");
    let _frozen = listener.accept().unwrap();
    assert_eq!(sender.next(), Heard::Unreachable);
    sender.send(&address, "stale");
    let mut woken = listener.accept().unwrap().0;
    std::thread::sleep(RECEIPT_DELAY);
    woken.write_all(&greeting(PROTOCOL)).unwrap();
    while sender.peers.shared.meters.get(crate::Meter::ConnectionsOpened) == 0 {
        assert!(sender.heard.recv_timeout(Duration::from_millis(1)).is_err());
    }
    sender.send(&address, "fresh");
    let expected = [greeting(PROTOCOL), frame(&"fresh")].concat();
    let mut bytes = vec![0; expected.len()];
    woken.read_exact(&mut bytes).unwrap();
    assert_eq!(bytes, expected);
}

fn drop_all_packets(stream: &TcpStream) {
    let drop_all = socket2::SockFilter::new(libc::BPF_RET as u16, 0, 0, 0);
    socket2::SockRef::from(stream).attach_filter(&[drop_all]).unwrap();
}

/// No receiver can tell whether an application, or the answer to one, was meant for it.
#[tokio::test(start_paused = true)]
async fn only_packets_keep_a_connection_for_good() {
    for (message, is_kept) in [("1/1", true), ("an application", false)] {
        let (shared, mut frames, (near, mut far)) = (shared(1 << 20), Frames::new(), duplex(1000));
        let link = push(&shared.outbox, message.into(), 1).unwrap();
        let talking = async {
            for _ in 0..2 * IDLE_MAX.as_secs() {
                assert!(far.read(&mut [0; 100]).await.unwrap() > 0);
                far.write_all(&[RECEIPT]).await.unwrap();
                tokio::time::sleep(Duration::from_secs(1)).await;
                push(&shared.outbox, message.into(), 1);
            }
        };
        tokio::select! {
            () = talking => assert!(is_kept, "{message}"),
            end = outgoing::pump(near, pending, wire::Newest::OURS, None, &link, &mut frames, &shared) => {
                assert!(!is_kept && end.is_ok() && !shared.outbox.is_empty(&link), "{message}: {end:?}")
            }
        }
    }
}

/// Whether the connection is still open after these frames, and the start of one of the largest size.
async fn outlasts_the_largest_claim(frames: &[u8]) -> bool {
    let (shared, (mut near, far)) = (shared(0), duplex(1000));
    let claim = (wire::PAYLOAD_BYTES_MAX as u32).to_le_bytes();
    near.write_all(&[&greeting(PROTOCOL), frames, &claim].concat()).await.unwrap();
    let receiving = async |account| incoming::receive(far, None, Holder::Strangers, &account, &shared).await;
    timeout(PATIENCE, shared.meters.peer_budget().clone().run(receiving)).await.is_err()
}

#[tokio::test(start_paused = true)]
async fn a_peer_may_send_the_largest_frame_and_a_stranger_may_not() {
    assert!(outlasts_the_largest_claim(&frame(&"hello")).await);
    assert!(!outlasts_the_largest_claim(&[]).await);
}

/// Whether a frame that holds no message is found out.
async fn decodes_for(name: &str, shared: &Shared<Ear>) -> bool {
    let ((mut near, far), signer) = (duplex(1000), Signer(name.into()));
    near.write_all(&[greeting(PROTOCOL), frame(&u64::MAX)].concat()).await.unwrap();
    near.shutdown().await.unwrap();
    let receiving =
        async |account| incoming::receive(far, Some(&signer), signer.holder(), &account, shared).await;
    matches!(
        shared.meters.peer_budget().clone().run(receiving).await,
        Some(Break::Wire(WireError::Malformed))
    )
}

#[tokio::test(start_paused = true)]
async fn without_a_map_only_seeds_and_former_fellows_have_their_frames_decoded() {
    let shared = shared(0);
    assert!(!decodes_for("seed", &shared).await);
    shared.gate.check_addressee(Some(&Signer("seed".into()))).unwrap();
    assert!(decodes_for("seed", &shared).await && !decodes_for("fellow", &shared).await);

    let profile = profile("fellow", "");
    let map = Map::found(ClusterId(1), Default::default(), vec![Candidate { profile, token: 1 }], vec![]);
    shared.gate.set_map(Some(&map));
    assert!(decodes_for("newcomer", &shared).await);
    shared.gate.set_map(None);
    assert!(decodes_for("fellow", &shared).await && !decodes_for("newcomer", &shared).await);
}

/// Whether a connection lasts that brings these messages in turn, one a second.
async fn is_kept(messages: &[&str], signer: Option<&Signer>, shared: &Shared<Ear>) -> bool {
    let (mut near, far) = duplex(1000);
    let sending = async {
        near.write_all(&greeting(PROTOCOL)).await.unwrap();
        for message in messages.iter().cycle().take(20) {
            near.write_all(&frame(message)).await.unwrap();
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    let receiving = async |account| incoming::receive(far, signer, Holder::Strangers, &account, shared).await;
    tokio::select! {
        () = sending => true,
        end = shared.meters.peer_budget().clone().run(receiving) => {
            assert!(matches!(end, Some(Break::Astray)), "{end:?}");
            false
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_has_reached_the_wrong_node_is_closed() {
    let (shared, signer) = (shared(0), Signer("other".into()));
    assert!(is_kept(&["an application"], None, &shared).await);
    assert!(!is_kept(&["1/2"], None, &shared).await && !is_kept(&["1/2"], Some(&signer), &shared).await);

    let members = [("me", "where I was"), ("other", "there"), ("predecessor", "here")];
    let members =
        members.iter().zip(1..).map(|((name, at), token)| Candidate { profile: profile(name, at), token });
    shared.gate.set_map(Some(&Map::found(ClusterId(1), Default::default(), members.collect(), vec![])));
    for signer in [None, Some(&signer)] {
        for right in [&["1/1"][..], &["1/3"], &["1/2", "1/2", "1/1"], &["an application"]] {
            assert!(is_kept(right, signer, &shared).await, "{right:?}");
        }
        for wrong in [&["1/2"][..], &["1/9"], &["2/1"], &["1/2", "an invitation"]] {
            assert!(!is_kept(wrong, signer, &shared).await, "{wrong:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_queue_drops_its_oldest_when_full_or_stale() {
    let outbox = shared(10).outbox;
    let push = |message: &str| push(&outbox, message.into(), message.len());
    let link = push("first").unwrap();
    push("2nd");
    push("third");
    assert_eq!(outbox.take(&link, usize::MAX), ["2nd", "third"]);

    push("small");
    push("larger than the bound");
    assert_eq!(outbox.take(&link, usize::MAX), ["larger than the bound"]);

    push("stale");
    advance(2 * PATIENCE).await;
    push("fresh");
    assert_eq!(outbox.take(&link, usize::MAX), ["fresh"]);
}
