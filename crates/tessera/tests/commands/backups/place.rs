//! An archive of a test's own: a folder, or a bucket of `s3s-fs` on loopback.

use std::fs;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::Value;
use tempfile::TempDir;

use super::bank::Rows;
use crate::harness::{Ended, Process, eventually, free_ports};

pub const SECRET: &str = "the-secret-key";

pub struct Place {
    pub url: String,
    /// With the server, while that runs.
    endpoint: Option<(String, Option<Child>)>,
    /// Where the requests go in its place.
    proxy: Option<String>,
    folder: TempDir,
}

impl Place {
    pub fn folder() -> Self {
        let folder = TempDir::new().unwrap();
        fs::create_dir(folder.path().join("bucket")).unwrap();
        Self {
            url: format!("file://{}/bucket/archive", folder.path().display()),
            endpoint: None,
            proxy: None,
            folder,
        }
    }

    pub fn bucket() -> Self {
        let mut place = Self::folder();
        place.url = "s3://bucket/archive".into();
        place.endpoint = Some((format!("http://127.0.0.1:{}", free_ports()), None));
        place.come_back();
        place
    }

    /// `start` is given the bucket's endpoint, and returns the proxy's.
    pub fn put_behind(&mut self, start: impl FnOnce(&str) -> String) {
        self.proxy = self.endpoint.as_ref().map(|(endpoint, _)| start(endpoint));
    }

    /// Where its objects are files.
    pub fn path(&self) -> PathBuf {
        self.folder.path().join("bucket/archive")
    }

    pub fn go_away(&mut self) {
        match self.endpoint {
            Some(_) => self.stop_server(),
            None => fs::rename(self.path(), self.folder.path().join("away")).unwrap(),
        }
    }

    pub fn come_back(&mut self) {
        let Some((endpoint, server)) = &mut self.endpoint else {
            // A mount hides whatever was written beneath it.
            _ = fs::remove_dir_all(self.path());
            return fs::rename(self.folder.path().join("away"), self.path()).unwrap();
        };
        let (_, port) = endpoint.rsplit_once(':').unwrap();
        let started = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/tools/bin/s3s-fs"))
            .args(["--host=127.0.0.1", "--port", port, "--access-key=the-key-id", "--secret-key", SECRET])
            .arg(self.folder.path())
            .stdout(Stdio::null())
            .spawn();
        *server = Some(started.expect("s3s-fs is missing; run scripts/install-test-tools"));
        eventually("the S3 server listens", || TcpStream::connect(format!("127.0.0.1:{port}")).ok());
    }

    fn stop_server(&mut self) {
        if let Some(mut server) = self.endpoint.as_mut().and_then(|(_, server)| server.take()) {
            server.kill().unwrap();
            server.wait().unwrap();
        }
    }

    pub fn variables(&self) -> Vec<(&str, &str)> {
        let Some((endpoint, _)) = &self.endpoint else { return vec![] };
        let endpoint = self.proxy.as_ref().unwrap_or(endpoint);
        vec![
            ("AWS_ENDPOINT_URL", endpoint),
            ("AWS_METADATA_ENDPOINT", endpoint),
            ("AWS_ACCESS_KEY_ID", "the-key-id"),
            ("AWS_SECRET_ACCESS_KEY", SECRET),
        ]
    }

    pub fn spawn(&self, line: &str) -> Process {
        Process::start_with(line.split(' ').chain(["--from", &self.url]), &self.variables())
    }

    #[track_caller]
    pub fn run(&self, line: &str) -> Ended {
        self.spawn(line).wait()
    }

    #[track_caller]
    pub fn export(&self, at: u64) -> Rows {
        rows_in(&self.run(&format!("export --at {at}")).succeeds())
    }

    /// Fails unless the archive is sound, and has no gap.
    #[track_caller]
    pub fn window(&self) -> std::ops::RangeInclusive<u64> {
        let verified = lines_of(&self.run("backup verify --json").succeeds()).remove(0);
        let [window] = &verified["windows"].as_array().unwrap()[..] else { panic!("{verified}") };
        time(&window["from"])..=time(&window["to"])
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.stop_server();
    }
}

#[track_caller]
pub fn rows_in(export: &str) -> Rows {
    let lines = lines_of(&row_lines(export));
    let row = |line: &Value| {
        (decoded(&line["key"]), (decoded(&line["value"]), line["version"].as_str().unwrap().into()))
    };
    assert!(lines.iter().map(row).is_sorted_by(|a, b| a.0 < b.0));
    lines.iter().map(row).collect()
}

/// Without the header, the outcomes and the trailer, which must be all the other lines, and agree with the rows' count.
#[track_caller]
pub fn row_lines(export: &str) -> String {
    let (rows, others): (Vec<_>, Vec<_>) = export.lines().partition(|line| line.starts_with(r#"{"key""#));
    let mut others = lines_of(&others.join("\n"));
    let trailer = others.pop().expect("a trailer")["export_end"].clone();
    // A resumed export has no header, and counts the earlier rows too.
    let has_header = export.starts_with(r#"{"export":"#);
    assert!(!has_header || trailer["rows"] == rows.len(), "{trailer} after {} rows", rows.len());
    let outcomes = &others[usize::from(has_header)..];
    assert!(trailer["outcomes"] == outcomes.len() && outcomes.iter().all(|it| it["outcome"].is_object()));
    rows.join("\n")
}

pub fn lines_of(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

pub fn decoded(text: &Value) -> String {
    String::from_utf8(BASE64_STANDARD.decode(text.as_str().unwrap()).unwrap()).unwrap()
}

pub fn time(text: &Value) -> u64 {
    text.as_str().unwrap().parse().unwrap()
}

pub fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}
