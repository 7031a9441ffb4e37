//! A proxy before a bucket, on loopback. The storms of the commands' tests use it too.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

/// A status with any further headers, and a body.
pub type Answer = (&'static str, &'static str);

pub const NO_ROUTE: Answer = ("404 Not Found", "no route to this service");
pub const REDIRECT: Answer = ("303 See Other\r\nlocation: /notice", "");
pub const NOTICE: Answer = ("200 OK\r\netag: \"1\"", "<html><body>Back soon.</body></html>");
pub const NO_LISTING: Answer = ("200 OK", "<Error><Code>InternalError</Code></Error>");
pub const SHORT_LISTING: Answer =
    ("200 OK", "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>");

pub struct Request<'a> {
    pub head: String,
    body: Vec<u8>,
    bucket: &'a str,
}

impl Request<'_> {
    /// Returns the bucket's response.
    pub fn forward(&self) -> io::Result<Vec<u8>> {
        let (mut bucket, mut response) = (TcpStream::connect(self.bucket)?, Vec::new());
        let head = self.head.trim_end().as_bytes();
        bucket.write_all(&[head, b"\r\nconnection: close\r\n\r\n", &self.body].concat())?;
        bucket.read_to_end(&mut response).map(|_| response)
    }

    pub fn answer(&self, (status, text): Answer) -> Vec<u8> {
        let (length, text) = (text.len(), if self.head.starts_with("HEAD") { "" } else { text });
        format!("HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{text}").into()
    }
}

/// Returns its endpoint. Each request has a thread of its own.
pub fn start(
    endpoint: &str,
    respond: impl Fn(Request) -> io::Result<Vec<u8>> + Send + Sync + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (own, shared) =
        (listener.local_addr().unwrap(), Arc::new((endpoint.replace("http://", ""), respond)));
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let shared = shared.clone();
            thread::spawn(move || serve(&client, &shared.0, &shared.1));
        }
    });
    format!("http://{own}")
}

fn serve(
    mut client: &TcpStream,
    bucket: &str,
    respond: impl Fn(Request) -> io::Result<Vec<u8>>,
) -> io::Result<()> {
    let (mut reader, mut head) = (BufReader::new(client), String::new());
    while reader.read_line(&mut head)? > 2 {}
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    reader.read_exact(&mut body)?;
    let request = Request { head, body, bucket };
    client.write_all(&if request.head.contains(" /notice ") {
        request.answer(NOTICE)
    } else {
        respond(request)?
    })
}
