//! Whom `feed serve` answers, and where it stops. The clients' conformance suite checks what it sends.

use std::fs;

use tempfile::TempDir;
use tessera_archive::{Archive, NoteKind, Origin, Region};
use tessera_client::feed::{Feed, Options};
use tessera_client::{Client, Error, Tls};
use tessera_model::{Epoch, NodeId, Span, Timestamp};
use tonic::Code;

use crate::harness::{Dev, Process, eventually, free_ports, tessera};

/// Makes an archive that never grows, and returns the command that serves it.
fn command(folder: &TempDir) -> String {
    fs::write(folder.path().join("lines"), format!(r#"{{"key":"YQ==","value":"","version":"{:048}"}}"#, 0))
        .unwrap();
    tessera(&format!("import {0}/lines --to file://{0}/archive", folder.path().display())).succeeds();
    format!("feed serve --from file://{}/archive", folder.path().display())
}

pub fn serve(line: &str) -> (Process, String) {
    let address = format!("127.0.0.1:{}", free_ports());
    let server = Process::start(line.split(' ').chain(["--listen", &address]));
    eventually("the server listens", || server.stderr().contains("serving the feed").then_some(()));
    (server, address)
}

#[tokio::test]
async fn a_consumer_gets_only_what_its_certificate_may_read_and_the_server_s_gives_no_keys() {
    let (dev, folder) = (Dev::start("--nodes 3 --tls"), TempDir::new().unwrap());
    dev.certify("feed feed1 --host 127.0.0.1");
    dev.certify("read-only reports --prefix acct/");
    let command = command(&folder);
    let with = |holder| format!("{command} --certs {}", dev.certs(holder).display());
    tessera(&format!("{command} --listen :{}", free_ports())).fails(2, "without TLS");
    tessera(&with("admin")).fails(78, "tessera cert feed");
    dev.run_as("feed1", "get acct/1").fails(8, "may not read");
    dev.run_as("feed1", "status").fails(8, "may not inspect");

    let (mut server, address) = serve(&with("feed1"));
    let tls = |holder| Tls::load(dev.certs(holder)).ok();
    let first = async |holder, prefixes: &[&'static str]| {
        let prefixes = prefixes.iter().map(|&prefix| prefix.into()).collect();
        let mut options = Options { tls: tls(holder), prefixes, ..Options::default() };
        options.timeout *= options.tls.is_some().into();
        Feed::new([&address], options).unwrap().next().await
    };
    for (holder, prefixes) in
        [("admin", &[][..]), ("reports", &["acct/"]), ("reports", &["acct/1", "acct/2"])]
    {
        first(holder, prefixes).await.unwrap();
    }
    for (holder, prefixes) in [
        ("reports", &[][..]),
        ("reports", &["acct"]),
        ("reports", &["acct/", "hold/"]),
        ("n1", &["acct/"]),
        ("feed1", &["acct/"]),
    ] {
        let denied = first(holder, prefixes).await;
        assert!(matches!(denied, Err(Error::Rejected { code: Code::PermissionDenied, .. })), "{denied:?}");
    }
    assert!(matches!(first("nobody", &[]).await, Err(Error::NotApplied(_))));

    let options = tessera_client::Options { tls: tls("admin"), ..Default::default() };
    let mistaken = Client::connect_with([&address], options).await.err().unwrap();
    assert!(mistaken.to_string().contains("not a node's"), "{mistaken}");
    let ended = server.stop();
    assert!(ended.stderr.contains(r#"audit: asked who="reports (read-only)""#), "{ended:?}");
    assert!(ended.stderr.contains(r#"audit: denied who="n1 (node)""#), "{ended:?}");
    ended.succeeds();
}

#[test]
fn neither_an_obstacle_nor_an_error_tells_a_consumer_the_keys_of_others() {
    let (dev, folder) = (Dev::start("--nodes 3 --ranges 1 --tls"), TempDir::new().unwrap());
    dev.certify("feed feed1 --host 127.0.0.1");
    dev.certify("read-only reports --prefix acct/");
    let command = format!("{} --certs {}", command(&folder), dev.certs("feed1").display());
    let url = format!("file://{}/archive", folder.path().display());
    let archive = Archive::open(&url, tessera_archive::Options::new(|_| true)).unwrap();
    let mut object = archive.slice_writer(Origin { writer: NodeId(1), epoch: Epoch(1), map_hash: 0 });
    let secret = tessera_model::Key::new("patients/bob");
    let (low, high) = (Span { end: secret.clone(), ..Span::data() }, Span { start: secret, ..Span::data() });
    for (span, times) in [(low.clone(), [1, 10, 0]), (low, [10, 20, 7]), (high, [1, 30, 0])] {
        let [from, to, resumed] = times.map(Timestamp);
        object.add(Region { span, times: from..to }, resumed, []).unwrap();
    }
    archive.put(&mut object.finish().unwrap()).unwrap();
    let trouble = async |holder, address: &str| {
        let (tls, prefixes) = (Tls::load(dev.certs(holder)).ok(), vec!["acct/".into()]);
        let mut feed =
            Feed::new([address], Options { tls, prefixes, since_unix_ns: 1, ..Options::default() }).unwrap();
        loop {
            match feed.next().await.map_or_else(|error| error.to_string(), |batch| batch.obstacle) {
                words if words.is_empty() => {}
                words => return words,
            }
        }
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for (option, cause) in [("", "were resumed"), (" --acknowledge 7", "lacks the writes")] {
        let (_server, address) = serve(&format!("{command}{option}"));
        for holder in ["admin", "reports"] {
            let words = runtime.block_on(trouble(holder, &address));
            assert!(
                words.contains(cause) && words.contains("patients") == (holder == "admin"),
                "{holder}: {words}"
            );
        }
    }
}

#[tokio::test]
async fn a_caller_has_only_so_many_feeds_and_one_that_is_closed_makes_room() {
    let folder = TempDir::new().unwrap();
    let (_server, address) = serve(&command(&folder));
    let open = |timeout| Feed::new([&address], Options { timeout, ..Options::default() }).unwrap();
    let patience = std::time::Duration::from_secs(120);
    let mut feeds: Vec<_> = (0..64).map(|_| open(patience)).collect();
    futures_util::future::try_join_all(feeds.iter_mut().map(Feed::next)).await.unwrap();
    let refused = open(Default::default()).next().await.unwrap_err();
    assert!(refused.to_string().contains("already has 64 feeds"), "{refused}");

    feeds[0] = open(patience);
    let explained = async { while !feeds[0].next().await.unwrap().obstacle.contains("lacks the writes") {} };
    tokio::time::timeout(patience, explained).await.unwrap();
}

#[test]
fn a_feed_stops_where_writes_may_be_lost_until_the_operator_agrees_and_where_they_were_pruned() {
    let (folder, runtime) = (TempDir::new().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let command = command(&folder);
    let url = format!("file://{}/archive", folder.path().display());
    let archive = Archive::open(&url, tessera_archive::Options::new(|_| true)).unwrap();
    let mut object = archive.slice_writer(Origin { writer: NodeId(1), epoch: Epoch(1), map_hash: 0 });
    for [from, to, resumed] in [[1, 10, 0], [10, 20, 7]].map(|times| times.map(Timestamp)) {
        object.add(Region { span: Span::data(), times: from..to }, resumed, []).unwrap();
    }
    archive.put(&mut object.finish().unwrap()).unwrap();
    let follow = async |address: &str| {
        let mut feed = Feed::new([address], Options { since_unix_ns: 1, ..Options::default() })?;
        while feed.next().await?.resolved_unix_ns < 20 {}
        Ok(())
    };
    let assert_rejected = |address, expected, advice| match runtime.block_on(follow(address)) {
        Err(Error::Rejected { code, message }) if code == expected && message.contains(advice) => {}
        other => panic!("{other:?}"),
    };
    let ((_first, strict), (_second, lenient)) =
        (serve(&command), serve(&format!("{command} --acknowledge 7")));
    assert_rejected(&strict, Code::FailedPrecondition, "--acknowledge 7");
    runtime.block_on(follow(&lenient)).unwrap();
    archive.put_note(NoteKind::Pruned, 5, &[]).unwrap();
    assert_rejected(&lenient, Code::OutOfRange, "begin again");
}

#[tokio::test]
async fn a_consumer_leaves_a_server_whose_folder_hangs() {
    let folders = [(); 2].map(|()| TempDir::new().unwrap());
    let servers = folders.each_ref().map(|folder| serve(&command(folder)));
    let options = Options { timeout: std::time::Duration::from_secs(60), ..Options::default() };
    let mut feed = Feed::new(servers.iter().map(|(_, address)| address), options).unwrap();
    while feed.next().await.unwrap().cursor.is_empty() {}
    let first = usize::from(!servers[0].0.stderr().contains("follow the feed"));
    let [hanging, sound] = [first, 1 - first].map(|index| folders[index].path().join("archive"));
    crate::folders::shell(&format!("cd {} && mkfifo pipe && mv pipe ARCHIVE", hanging.display()));

    let grow = move || {
        let archive =
            Archive::open(&format!("file://{}", sound.display()), tessera_archive::Options::new(|_| true))
                .unwrap();
        let mut object = archive.slice_writer(Origin { writer: NodeId(1), epoch: Epoch(1), map_hash: 0 });
        object
            .add(Region { span: Span::data(), times: Timestamp(1)..Timestamp(20) }, Timestamp(0), [])
            .unwrap();
        archive.put(&mut object.finish().unwrap()).unwrap();
    };
    tokio::task::spawn_blocking(grow).await.unwrap();
    let goes_on = async { while feed.next().await.unwrap().resolved_unix_ns < 20 {} };
    tokio::time::timeout(std::time::Duration::from_secs(120), goes_on).await.unwrap();
}
