//! The same archive in a bucket of `s3s-fs`, on loopback. Every address that the client could use is the test's own.

use std::io::{BufRead, BufReader, Write as _};
use std::net::TcpListener;
use std::process::{Child, Command, Stdio};

use tempfile::TempDir;
use tessera_archive::*;
use tessera_model::Value;

use crate::support::*;

pub const URL: &str = "s3://bucket/some/prefix";
const SECRET: &str = "the-secret-key";

pub struct Server {
    process: Child,
    pub endpoint: String,
    pub folder: TempDir,
}

impl Server {
    pub fn start() -> Self {
        let folder = folder();
        std::fs::create_dir(folder.path().join("bucket")).unwrap();
        let process = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/tools/bin/s3s-fs"))
            .args(["--host=127.0.0.1", "--port=0", "--access-key=the-key-id", "--secret-key", SECRET])
            .arg(folder.path())
            .env("RUST_LOG", "s3s_fs=info")
            .stdout(Stdio::piped())
            .spawn();
        let process = process.expect("s3s-fs is missing; run scripts/install-test-tools");
        let mut server = Self { process, endpoint: String::new(), folder };
        let mut log = BufReader::new(server.process.stdout.take().unwrap()).lines().map_while(Result::ok);
        server.endpoint = log.find_map(|line| Some(line.split_once("running at ")?.1.into())).unwrap();
        std::thread::spawn(|| log.count());
        server
    }

    fn stop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.stop();
    }
}

pub fn at(endpoint: &str, changes: &[(&str, &str)]) -> Options {
    let usual = [
        ("AWS_ENDPOINT_URL", endpoint),
        ("AWS_METADATA_ENDPOINT", endpoint),
        ("AWS_ACCESS_KEY_ID", "the-key-id"),
        ("AWS_SECRET_ACCESS_KEY", SECRET),
    ];
    let variables: std::collections::BTreeMap<_, _> = usual.iter().chain(changes).copied().collect();
    Options {
        variables: variables.into_iter().map(|(name, value)| (name.into(), value.into())).collect(),
        ..options()
    }
}

pub fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    (listener, endpoint)
}

/// Refuses one request, and quotes it as S3 does. Returns the request.
fn refuse(listener: TcpListener) -> std::thread::JoinHandle<String> {
    std::thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        let request: String =
            BufReader::new(&stream).lines().map_while(Result::ok).take_while(|it| !it.is_empty()).collect();
        let body =
            format!("<Error><Code>Denied</Code><Text>{request} {}</Text></Error>", hex::encode(&request));
        write!(stream, "HTTP/1.1 403 Forbidden\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
        request
    })
}

#[test]
fn every_reader_matches_a_serial_run_and_no_object_holds_a_secret() {
    let server = Server::start();
    crate::histories::check_incarnation(
        &Archive::create(URL, CLUSTER, at(&server.endpoint, &[])).unwrap(),
        1,
    );
    for path in files(&server.folder.path().join("bucket/some/prefix")) {
        assert!(!std::fs::read(path).unwrap().escape_ascii().to_string().contains(SECRET));
    }
}

#[test]
fn a_large_object_is_uploaded_and_fetched_in_pieces() {
    let (server, folder, mut rng) =
        (Server::start(), tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
    let writes = (0..180).map(|number| {
        let mut value = vec![0; 100_000];
        rng.fill(&mut value);
        Write { value: Some(Value::new(value)), ..put(10 + number / 3, &format!("{number:03}"), "") }
    });
    let writes: Vec<_> = writes.collect();
    for url in [URL, &url(folder.path())] {
        let archive = Archive::create(url, CLUSTER, at(&server.endpoint, &[])).unwrap();
        base(10).write(&archive, &[]);
        assert_eq!(ship(&archive, 1, all(10..80), &writes), ship(&archive, 1, all(10..80), &writes));
        base(80).write(&archive, &writes);
        assert!(cut(&archive, 40).unwrap().into_iter().eq(writes[..90].iter().map(row)));
        let span =
            tessera_model::Span { start: writes[50].cell.key().clone(), end: writes[170].cell.key().clone() };
        let rows = archive.cut(&span, tessera_model::Timestamp(80)).unwrap();
        assert!(rows.map(Result::unwrap).eq(writes[50..170].iter().map(row)));
        let values =
            feed(&archive, 30).unwrap().into_iter().flat_map(|it| it.writes).map(|(_, value, _)| value);
        assert!(values.eq(writes[60..].iter().map(|write| write.value.clone())));
        assert_eq!(problems(&archive), [""; 0]);
    }
}

#[test]
fn wrong_keys_a_wrong_place_and_a_dead_server_are_told_apart() {
    let mut server = Server::start();
    let options = at(&server.endpoint, &[]);
    let archive = Archive::create(URL, CLUSTER, options.clone()).unwrap();
    fails_with(Archive::open("s3://bucket/other", options.clone()), &["no archive at s3://bucket/other"]);
    fails_with(Archive::open("s3://other", options), &["no archive at s3://other"]);
    let wrong = at(&server.endpoint, &[("AWS_SECRET_ACCESS_KEY", "mistyped")]);
    let text =
        fails_with(Archive::open(URL, wrong), &["prefix/ARCHIVE", "SignatureDoesNotMatch", "check the keys"]);
    assert!(!text.contains("mistyped"));
    server.stop();
    let put = || {
        fails_with(archive.put_note(NoteKind::Probe, 1, b""), &["prefix/notes/probe", "cannot be reached"])
    };
    // Each of its three requests so far may have left a connection, on which a request fails without a refusal.
    assert!((0..4).any(|_| put().contains("refused")));
    fails_with(archive.verify(drop), &[URL, "cannot be reached"]);
}

#[test]
fn bad_settings_fail_before_any_request_and_are_not_quoted() {
    let (listener, endpoint) = listen();
    let with_user = endpoint.replace("//", "//me:hidden@");
    let (no_id, no_secret) = (("AWS_ACCESS_KEY_ID", ""), ("AWS_SECRET_ACCESS_KEY", ""));
    let cases: [(_, &[_], _); _] = [
        (URL, &[no_id, no_secret], "no keys"),
        (URL, &[no_secret], "no keys"),
        (URL, &[("AWS_SESSION_TOKEN", "hidden\n")], "line break"),
        (URL, &[("AWS_REGION", "hidden\n")], "line break"),
        (URL, &[("AWS_ENDPOINT_URL", &with_user)], "the endpoint"),
        ("s3://me:hidden@bucket", &[], "no keys, query"),
        ("s3://me:12/hidden@bucket", &[], "no keys, query"),
        ("s3://bucket?key=hidden", &[], "no keys, query"),
        ("s3://bu{cket}", &[], "s3://BUCKET"),
        ("s3:///prefix", &[], "s3://BUCKET"),
        ("ftp://bucket", &[], "s3://BUCKET"),
        ("/a/folder", &[], "file:///"),
        ("file://a/folder", &[], "three slashes"),
    ];
    for (url, changes, words) in cases {
        assert!(!fails_with(Archive::open(url, at(&endpoint, changes)), &[words]).contains("hidden"));
    }
    listener.set_nonblocking(true).unwrap();
    assert!(listener.accept().is_err());
}

#[test]
fn a_secret_that_the_server_quotes_enters_no_error() {
    let (listener, endpoint) = listen();
    let request = refuse(listener);
    let text = fails_with(Archive::open(URL, at(&endpoint, &[("AWS_SESSION_TOKEN", "hidden")])), &["Denied"]);
    assert!(request.join().unwrap().contains("hidden"));
    assert!(!text.contains("hidden") && !text.contains(&hex::encode("hidden")));
}

#[test]
fn the_machines_role_is_asked_for_once_that_is_allowed() {
    let (listener, endpoint) = listen();
    let (request, keyless) = (refuse(listener), [("AWS_ACCESS_KEY_ID", ""), ("AWS_SECRET_ACCESS_KEY", "")]);
    fails_with(Archive::open(URL, Options { uses_machine_role: true, ..at(&endpoint, &keyless) }), &[URL]);
    assert!(request.join().unwrap().starts_with("PUT /latest/api/token"));
}

#[test]
fn an_https_endpoint_is_spoken_to_in_tls() {
    let (listener, endpoint) = listen();
    let first = std::thread::spawn(move || {
        BufReader::new(listener.accept().unwrap().0).fill_buf().unwrap()[..2].to_vec()
    });
    fails_with(Archive::open(URL, at(&endpoint.replace("http", "https"), &[])), &["cannot be reached"]);
    assert_eq!(first.join().unwrap(), [0x16, 3]);
}

#[test]
fn a_download_may_take_long_while_its_bytes_keep_coming() {
    let ((listener, endpoint), (folder, _)) = (listen(), fresh());
    let label = std::fs::read(folder.path().join("ARCHIVE")).unwrap();
    std::thread::spawn(move || {
        let (mut stream, _) = listener.accept()?;
        BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
        let headers = "etag: \"1\"\r\nlast-modified: Fri, 01 Jan 2027 00:00:00 GMT";
        write!(stream, "HTTP/1.1 200 OK\r\n{headers}\r\ncontent-length: {}\r\n\r\n", label.len())?;
        label.iter().try_for_each(|&byte| {
            std::thread::sleep(std::time::Duration::from_secs(7) / label.len() as u32);
            stream.write_all(&[byte])
        })
    });
    assert_eq!(Archive::open(URL, at(&endpoint, &[("AWS_TIMEOUT", "5s")])).unwrap().cluster(), CLUSTER);
}
