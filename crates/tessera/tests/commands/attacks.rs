//! Callers that try to take a node down. The example `attack` runs them against any cluster of `tessera dev`.

use std::any::Any;
use std::future::poll_fn;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use h2::client::SendRequest;
use prost::Message;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde_json::Value;
use tessera_access::{Port, Tls};
use tessera_api::pb;
use tessera_api::pb::operation::Kind;
use tessera_client::{Client, Options, Scan, Transaction};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::codegen::http;

const CONNECTIONS: usize = 6000;
const DIALS_AT_ONCE: usize = 32;
const MESSAGE_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Attack {
    /// 6,000 requests to the HTTP port whose headers never end, with no certificate
    Headers,
    /// 6,000 connections to the gRPC port that say nothing
    SilentClients,
    /// The same to the HTTP port
    SilentHttp,
    /// The same to the port for peers
    SilentPeers,
    /// 12 frames of 200 MiB that never end, to the port for peers of a node without TLS
    Frames,
    /// 900 gRPC messages of 4 MiB that lack their last byte
    Messages,
    /// 400 streams that send one batch of 4 MiB, and stay open
    IdleStreams,
    /// One stream of 1,000 scans of 4 MiB, whose answers are not read
    UnreadStream,
    /// The same as 1,000 calls
    UnreadCalls,
    /// The same stream on each of 200 connections
    UnreadConnections,
    /// 8 streams that read small answers, then send those 1,000 scans and read no more
    BaitAndSwitch,
    /// 20 streams, each with a batch of two million empty requests
    EmptyRequests,
    /// Four million messages for calls that are over, whose resets are not read, to a node without TLS
    Resets,
    /// One request that gets a value of 1 MB 1,000 times
    WideGets,
    /// One request with 1,000 scans of 4 MiB
    WideScans,
    /// One request that appends a byte to 300 values, which are large if they were written with `--values 300`
    WideAppends,
}

/// The attack lasts until this is dropped.
pub type Held = Vec<Box<dyn Any>>;

trait Stream: AsyncRead + AsyncWrite + Send {}
impl<S: AsyncRead + AsyncWrite + Send> Stream for S {}
type Socket = Pin<Box<dyn Stream>>;

pub struct Target {
    /// Its entry in `cluster.json`.
    node: Value,
    certs: Option<(PathBuf, Tls)>,
}

impl Target {
    pub fn new(node: Value, certs: Option<&Path>) -> Self {
        Self { node, certs: certs.map(|folder| (folder.into(), Tls::load(folder).unwrap())) }
    }

    /// A figure of the node's memory, such as `VmRSS` or its peak `VmHWM`.
    pub fn mebibytes(&self, figure: &str) -> usize {
        self.status(figure) >> 10
    }

    pub fn status(&self, figure: &str) -> usize {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.node["pid"])).unwrap();
        let line = status.lines().find(|line| line.starts_with(figure)).unwrap();
        line.split_whitespace().nth(1).unwrap().parse().unwrap()
    }

    pub fn open_files(&self) -> usize {
        std::fs::read_dir(format!("/proc/{}/fd", self.node["pid"])).unwrap().count()
    }

    pub async fn client(&self) -> Client {
        let options = Options { tls: self.certs.as_ref().map(|(_, tls)| tls.clone()), ..Options::default() };
        Client::connect_with([self.address("addr")], options).await.unwrap()
    }

    /// Writes the values that the scans find.
    pub async fn fill(&self, values: usize) {
        let client = self.client().await;
        for index in 0..values {
            client.put(format!("a/big{index}"), vec![index as u8; 1_040_000]).await.unwrap();
        }
    }

    pub async fn suffer(&self, attack: Attack) -> Held {
        let scans = || framed(batch(scan(), 1000));
        match attack {
            Attack::Headers => many(CONNECTIONS, |index| self.unfinished_header(index)).await,
            Attack::SilentClients => many(CONNECTIONS, |_| self.dial("addr")).await,
            Attack::SilentHttp => many(CONNECTIONS, |_| self.dial("http")).await,
            Attack::SilentPeers => many(CONNECTIONS, |_| self.dial("peer")).await,
            Attack::Frames => many(12, |_| self.unfinished_frame()).await,
            Attack::Messages => {
                let message = framed(vec![0; MESSAGE_BYTES]).slice(..MESSAGE_BYTES + 4);
                many(90, |_| self.calls("Transact", 10, message.clone(), false)).await
            }
            Attack::IdleStreams => {
                // Field 15 is unknown, and so is skipped.
                let mut batch = vec![];
                prost::encoding::bytes::encode(15, &vec![0; MESSAGE_BYTES - 8], &mut batch);
                let batch = framed(batch);
                many(4, |_| self.calls("TransactStream", 100, batch.clone(), false)).await
            }
            Attack::UnreadStream => many(1, |_| self.calls("TransactStream", 1, scans(), false)).await,
            Attack::UnreadCalls => {
                many(1, |_| self.calls("Transact", 1000, framed(scan().encode_to_vec()), true)).await
            }
            Attack::UnreadConnections => many(200, |_| self.calls("TransactStream", 1, scans(), false)).await,
            Attack::BaitAndSwitch => many(8, |_| self.bait_and_switch()).await,
            Attack::EmptyRequests => {
                let batch = framed([10, 0].repeat(MESSAGE_BYTES / 2));
                many(20, |_| self.calls("TransactStream", 1, batch.clone(), false)).await
            }
            Attack::Resets => many(1, |_| self.unread_resets()).await,
            Attack::WideGets => self.wide(1000, |all, _| all.get("a/big0")).await,
            Attack::WideScans => self.wide(1000, |all, _| all.scan(Scan::prefix("a/big"))).await,
            Attack::WideAppends => {
                self.wide(300, |all, index| all.append(format!("a/big{index}"), "x")).await
            }
        }
    }

    async fn wide(&self, steps: usize, step: impl Fn(Transaction, usize) -> Transaction) -> Held {
        let transaction = (0..steps).fold(Transaction::new(), step);
        vec![Box::new(self.client().await.transact(transaction).await)]
    }

    pub fn address(&self, port: &str) -> &str {
        self.node[port].as_str().unwrap()
    }

    async fn dial(&self, port: &str) -> Option<TcpStream> {
        TcpStream::connect(self.address(port)).await.ok()
    }

    /// Every other one is short enough to be waited for.
    async fn unfinished_header(&self, index: usize) -> Option<Socket> {
        let stream = self.dial("http").await?;
        let mut socket: Socket = match &self.certs {
            None => Box::pin(stream),
            Some((folder, _)) => {
                let mut roots = rustls::RootCertStore::empty();
                roots.add(CertificateDer::from_pem_file(folder.join("ca.crt")).unwrap()).unwrap();
                #[allow(deprecated, reason = "the default provider is ring, as in the nodes")]
                let config = rustls::ClientConfig::builder().with_root_certificates(roots);
                let connector = tokio_rustls::TlsConnector::from(Arc::new(config.with_no_client_auth()));
                Box::pin(connector.connect("localhost".try_into().unwrap(), stream).await.ok()?)
            }
        };
        let header = vec![b'x'; [15_000, 400_000][index % 2]];
        socket.write_all(&[&b"GET /livez HTTP/1.1\r\nx: "[..], &header].concat()).await.ok()?;
        socket.flush().await.ok().map(|()| socket)
    }

    async fn unfinished_frame(&self) -> Option<TcpStream> {
        let (mut stream, mut greeting, piece) = (self.dial("peer").await?, [0; 21], vec![0; 1 << 20]);
        stream.read_exact(&mut greeting).await.ok()?;
        stream.write_all(&greeting).await.ok()?;
        stream.write_u32_le(200 << 20).await.ok()?;
        for _ in 0..200 {
            stream.write_all(&piece).await.ok()?;
        }
        Some(stream)
    }

    /// Returns when all is sent, or the node has hung up.
    async fn unread_resets(&self) -> Option<TcpStream> {
        const LAST: u32 = 8_000_001;
        let mut stream = self.dial("addr").await?;
        let messages = (1..LAST).step_by(2).flat_map(|call| raw::frame(raw::DATA, 1, call, &[]));
        let bytes = Vec::from_iter(raw::preface().into_iter().chain(raw::call(LAST)).chain(messages));
        _ = stream.write_all(&bytes).await;
        Some(stream)
    }

    async fn connect(&self) -> Option<SendRequest<Bytes>> {
        let stream = self.dial("addr").await?;
        let socket: Socket = match &self.certs {
            None => Box::pin(stream),
            Some((_, tls)) => Box::pin(tls.connect(Port::Client, self.address("addr"), stream).await.ok()?),
        };
        let (sender, connection) = h2::client::handshake(socket).await.ok()?;
        tokio::spawn(connection);
        Some(sender)
    }

    /// Makes the calls on one connection, and returns when the node has taken their bodies or hung up.
    async fn calls(&self, method: &str, count: usize, body: Bytes, end: bool) -> Option<impl Any + use<>> {
        let sender = self.connect().await?;
        let call = async |_| {
            let (response, mut stream) =
                sender.clone().ready().await.ok()?.send_request(head(method), false).ok()?;
            stream.send_data(body.clone(), end).ok()?;
            stream.reserve_capacity(1);
            while !end && stream.capacity() == 0 {
                poll_fn(|context| stream.poll_capacity(context)).await?.ok()?;
            }
            Some((response, stream))
        };
        Some(join_all((0..count).map(call)).await)
    }

    async fn bait_and_switch(&self) -> Option<impl Any + use<>> {
        let get = request(Kind::Get(pb::Get { key: "a/absent".into() }));
        let (response, mut stream) =
            self.connect().await?.send_request(head("TransactStream"), false).ok()?;
        let mut answers = response.await.ok()?.into_body();
        for _ in 0..200 {
            stream.send_data(framed(batch(get.clone(), 1)), false).ok()?;
            answers.data().await?.ok()?;
        }
        stream.send_data(framed(batch(scan(), 1000)), false).ok()?;
        Some((answers, stream))
    }
}

async fn many<T: Any, F: Future<Output = Option<T>>>(count: usize, one: impl Fn(usize) -> F) -> Held {
    let all = stream::iter(0..count).map(one).buffer_unordered(DIALS_AT_ONCE);
    all.filter_map(async |held| Some(Box::new(held?) as Box<dyn Any>)).collect().await
}

/// HTTP/2 by hand, for what a library would not send.
pub mod raw {
    pub const DATA: u8 = 0;

    pub fn frame(kind: u8, flags: u8, call: u32, payload: &[u8]) -> Vec<u8> {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &call.to_be_bytes(), payload].concat()
    }

    /// With empty settings.
    pub fn preface() -> Vec<u8> {
        [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(4, 0, 0, &[])].concat()
    }

    /// The headers of `POST /`.
    pub fn call(call: u32) -> Vec<u8> {
        frame(1, 4, call, &[0x83, 0x86, 0x84])
    }
}

fn head(method: &str) -> http::Request<()> {
    let head = http::Request::post(format!("http://localhost/tessera.v1.Store/{method}"));
    head.header("content-type", "application/grpc").header("te", "trailers").body(()).unwrap()
}

fn framed(message: Vec<u8>) -> Bytes {
    [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat().into()
}

fn request(kind: Kind) -> pb::TransactRequest {
    pb::TransactRequest { operations: vec![pb::Operation { kind: Some(kind) }], ..Default::default() }
}

/// Its answer has 4 MiB.
pub fn scan() -> pb::TransactRequest {
    request(Kind::Scan(pb::Scan { start: "a/big".into(), end: "a/bih".into(), limit: 10, reverse: false }))
}

fn batch(request: pb::TransactRequest, count: u64) -> Vec<u8> {
    let requests = (0..count)
        .map(|tag| pb::TaggedRequest { tag, request: Some(request.clone()), ..Default::default() })
        .collect();
    pb::RequestBatch { requests }.encode_to_vec()
}

/// The usual soft limit is too low to attack with.
pub fn allow_many_files() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}
