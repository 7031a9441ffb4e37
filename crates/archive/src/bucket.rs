//! The folder or bucket behind a URL. This is the only module that sees credentials.
//!
//! A request that fails is never taken for absence: only the bucket itself can say that an object is missing.

mod answers;
mod entries;
mod patience;
mod sweep;

use std::fs::{DirBuilder, Metadata};
use std::io::{Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Setting};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    GetOptions, GetResultPayload, MultipartUpload, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use url::Url;

use crate::archive::LABEL;
use crate::format::name::is_ours;
use crate::location::{is_name, parse_url};
use crate::{Error, Location, Options, Pruned, Result};

/// How many reads are under way at once.
pub const READS_MAX: usize = 64;
/// A larger object is uploaded in pieces of this size.
const UPLOAD_BYTES: u64 = 8 << 20;
const UPLOADS_MAX: usize = 3;

pub struct Bucket {
    store: Box<dyn ObjectStore>,
    url: Url,
    secrets: Vec<String>,
    reads: Semaphore,
    /// For a read. Requests to S3 have limits of their own.
    patience: Duration,
    pub read_bytes: AtomicU64,
    pub has_deleted: AtomicBool,
}

pub struct Listed {
    pub name: String,
    pub bytes: u64,
}

fn folder(url: &Url, creates: bool) -> Result<LocalFileSystem> {
    let path = url.to_file_path().expect("the URL of a folder has no host");
    let unreachable = |cause: String| Error::Unreachable { object: url.to_string(), cause };
    if creates {
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&path);
        let synced = made.and_then(|()| std::fs::File::open(path.join(".."))?.sync_all());
        synced.map_err(|error| unreachable(error.to_string()))?;
    } else if !path.try_exists().map_err(|error| unreachable(error.to_string()))? {
        return Err(Error::NoArchive { url: url.to_string() });
    }
    Ok(LocalFileSystem::new_with_prefix(path)
        .map_err(|error| unreachable(error.to_string()))?
        .with_fsync(true))
}

/// The builder, and the secrets that it was given.
fn s3(url: &Url, options: &Options) -> Result<(AmazonS3Builder, Vec<String>)> {
    let mut builder = AmazonS3Builder::new();
    for (name, value) in options.variables.iter().filter(|(_, value)| !value.is_empty()) {
        if let Ok(setting) = name.to_ascii_lowercase().parse() {
            builder = builder.with_config(setting, value);
        }
    }
    let secrets = [Setting::AccessKeyId, Setting::SecretAccessKey, Setting::Token];
    let secrets = secrets.map(|setting| builder.get_config_value(&setting));
    if !matches!(secrets, [Some(_), Some(_), _]) && !options.uses_machine_role {
        let advice =
            "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or allow the use of the machine's role";
        return Err(Error::Settings(format!("there are no keys for {url}; {advice}")));
    }
    let secrets: Vec<_> = secrets.into_iter().flatten().collect();
    let region = builder.get_config_value(&Setting::Region);
    if !secrets.iter().chain(&region).all(|text| text.bytes().all(|byte| byte.is_ascii_graphic())) {
        return Err(Error::Settings(
            "a key, token or region holds a space, a line break or the like; remove it".into(),
        ));
    }
    // It becomes part of a host's name.
    if region.is_some_and(|region| !is_name(&region)) {
        return Err(Error::Settings("the region must be a name such as eu-west-1".into()));
    }
    let endpoint =
        [Setting::S3Endpoint, Setting::Endpoint].iter().find_map(|it| builder.get_config_value(it));
    if let Some(endpoint) = endpoint {
        let endpoint = parse_url(&endpoint, "the endpoint", "https://HOST or http://HOST")?;
        builder = builder.with_allow_http(endpoint.scheme() == "http");
    }
    // This fails only if the process has chosen already.
    #[expect(deprecated, reason = "all of Tessera uses this one cryptography library")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let retry = RetryConfig { retry_timeout: options.retry_for, ..RetryConfig::default() };
    let builder = builder.with_http_connector(answers::CheckingConnector);
    Ok((builder.with_bucket_name(url.authority()).with_retry(retry), secrets))
}

/// A server's answer may quote the request in any encoding, so only its code is kept.
fn without_secrets(error: &object_store::Error, secrets: &[String]) -> String {
    let mut text = error.to_string();
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source());
    if let Some(root) = causes.last().map(ToString::to_string).filter(|root| !text.contains(root)) {
        text = format!("{text}: {root}");
    }
    let code = text.split_once("<Code>").and_then(|(_, rest)| rest.split('<').next()).unwrap_or_default();
    let text = [text.split('<').next().unwrap_or_default(), code].concat();
    secrets.iter().fold(text, |text, secret| text.replace(secret, "[secret]"))
}

impl Bucket {
    /// Makes no request.
    pub fn open(url: &str, options: &Options, creates: bool) -> Result<Self> {
        let location: Location = url.parse()?;
        let patience = if location.is_folder() { options.folder_patience } else { Duration::MAX };
        let (store, secrets): (Box<dyn ObjectStore>, _) = if location.is_folder() {
            (Box::new(folder(&location.url, creates)?), Vec::new())
        } else {
            let (builder, secrets) = s3(&location.url, options)?;
            let store =
                builder.build().map_err(|error| Error::Settings(without_secrets(&error, &secrets)))?;
            (Box::new(PrefixStore::new(store, location.path)), secrets)
        };
        let reads = Semaphore::new(READS_MAX);
        Ok(Self {
            store,
            url: location.url,
            secrets,
            reads,
            patience,
            read_bytes: 0.into(),
            has_deleted: false.into(),
        })
    }

    pub fn is_folder(&self) -> bool {
        self.url.scheme() == "file"
    }

    pub fn url_of(&self, name: &str) -> String {
        format!("{}/{name}", self.url.as_str().trim_end_matches('/'))
    }

    pub fn damaged(&self, name: &str, what: &'static str) -> Error {
        Error::Damaged { object: self.url_of(name), what }
    }

    pub fn no_archive(&self) -> Error {
        Error::NoArchive { url: self.url_of("") }
    }

    fn failed(&self, name: &str, error: object_store::Error) -> Error {
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
        let (object, cause) = (self.url_of(name), without_secrets(&error, &self.secrets));
        match error {
            NotFound { .. } if cause.contains("NoSuchBucket") => {
                Error::NoArchive { url: self.url.to_string() }
            }
            NotFound { .. } => Error::Missing { object },
            PermissionDenied { .. } | Unauthenticated { .. } => Error::Refused { object, cause },
            _ => Error::Unreachable { object, cause },
        }
    }

    /// A read from a dead mount may never return.
    async fn in_time<T>(&self, name: &str, read: impl Future<Output = T>) -> Result<T> {
        let late = |_| Error::Unreachable { object: self.url_of(name), cause: "the folder hangs".into() };
        tokio::time::timeout(self.patience, read).await.map_err(late)
    }

    /// The objects in a folder whose own names sort after `after`, in order.
    pub async fn list(&self, folder: &str, after: &str) -> Result<Vec<Listed>> {
        let mut all: Vec<_> = if self.is_folder() {
            let files = self.entries(folder, after).await?.into_iter().filter(|(_, it)| it.is_file());
            files.map(|(name, it)| Listed { name: format!("{folder}/{name}"), bytes: it.len() }).collect()
        } else {
            let listing =
                self.store.list_with_offset(Some(&folder.into()), &format!("{folder}/{after}").into());
            let listing =
                listing.map_ok(|object| Listed { name: object.location.into(), bytes: object.size });
            listing.try_collect().await.map_err(|error| self.failed(folder, error))?
        };
        all.retain(|object| object.name.get(folder.len() + 1..).is_some_and(is_ours));
        all.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        Ok(all)
    }

    /// The folders in a folder, in order.
    pub async fn folders(&self, folder: &str) -> Result<Vec<String>> {
        let mut names: Vec<_> = if self.is_folder() {
            let entries = self.entries(folder, "").await?.into_iter();
            entries.filter(|(_, it)| it.is_dir()).map(|(name, _)| name).collect()
        } else {
            let listing = self.store.list_with_delimiter(Some(&folder.into())).await;
            let paths = listing.map_err(|error| self.failed(folder, error))?.common_prefixes;
            paths.iter().filter_map(Path::filename).map(String::from).collect()
        };
        names.sort_unstable();
        Ok(names)
    }

    async fn entries(&self, folder: &str, after: &str) -> Result<Vec<(String, Metadata)>> {
        let path = self.url.to_file_path().expect("the URL of a folder has no host").join(folder);
        let after = after.to_owned();
        let entries = async { tokio::task::spawn_blocking(move || entries::entries(&path, &after)).await? };
        let unreachable = |error: std::io::Error| Error::Unreachable {
            object: self.url_of(folder),
            cause: error.to_string(),
        };
        let entries = self.in_time(folder, entries).await?.map_err(unreachable)?;
        // A folder that is not mounted looks empty.
        if self.has(LABEL).await? { Ok(entries) } else { Err(self.no_archive()) }
    }

    /// The answer to a HEAD does not say who has not found the object, so it then asks for a byte.
    pub async fn size(&self, name: &str) -> Result<u64> {
        let size = async {
            match self.store.head(&name.into()).await {
                Err(object_store::Error::NotFound { .. }) => {
                    let first_byte = GetOptions::new().with_range(Some(0..1));
                    Ok(self.store.get_opts(&name.into(), first_byte).await?.meta.size)
                }
                found => Ok(found?.size),
            }
        };
        self.in_time(name, size).await?.map_err(|error| self.failed(name, error))
    }

    pub async fn has(&self, name: &str) -> Result<bool> {
        match self.size(name).await {
            Err(Error::Missing { .. }) => Ok(false),
            size => size.map(|_| true),
        }
    }

    pub async fn get(&self, name: &str) -> Result<Bytes> {
        let bytes = async { self.store.get(&name.into()).await?.bytes().await };
        self.in_time(name, bytes).await?.map_err(|error| self.failed(name, error))
    }

    pub async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let length = range.end - range.start;
        let bytes = async {
            let _turn = self.reads.acquire().await;
            self.fetch(name, range).await
        };
        let bytes = self.in_time(name, bytes).await?.map_err(|error| self.failed(name, error))?;
        self.read_bytes.fetch_add(length, Ordering::Relaxed);
        if bytes.len() as u64 == length { Ok(bytes) } else { Err(self.damaged(name, "it is cut short")) }
    }

    /// The library would make a file's buffer on the thread that reads it. Memory that is freed goes back to the thread
    /// that made it, so each of those many threads would come to keep several megabytes.
    async fn fetch(&self, name: &str, range: Range<u64>) -> object_store::Result<Bytes> {
        let found = self.store.get_opts(&name.into(), GetOptions::new().with_range(Some(range))).await?;
        let GetResultPayload::File(mut file, _) = found.payload else { return found.bytes().await };
        let (start, length) = (found.range.start, found.range.end - found.range.start);
        let mut buffer = Vec::with_capacity(length as usize);
        let read = move || {
            file.seek(SeekFrom::Start(start))?;
            file.take(length).read_to_end(&mut buffer).map(|_| buffer.into())
        };
        let bytes = tokio::task::spawn_blocking(read).await?;
        bytes.map_err(|error| object_store::Error::Generic { store: "folder", source: error.into() })
    }

    /// Stores the object durably, whole or not at all. If the name is taken, it changes nothing and returns `false`.
    pub async fn create(&self, name: &str, mut content: impl Read, bytes: u64) -> Result<bool> {
        if bytes <= UPLOAD_BYTES {
            let whole = take(&mut content, bytes)?;
            return match self.store.put_opts(&name.into(), whole.into(), PutMode::Create.into()).await {
                Ok(_) => Ok(true),
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                Err(error) => Err(self.failed(name, error)),
            };
        }
        // An upload in pieces takes no condition. Two that race have the same hash in their name, and so the same bytes.
        if self.has(name).await? {
            return Ok(false);
        }
        let mut upload =
            self.store.put_multipart(&name.into()).await.map_err(|error| self.failed(name, error))?;
        let result = self.upload(name, &mut *upload, content, bytes).await;
        if result.is_err() {
            let _ = upload.abort().await;
        }
        result.map(|()| true)
    }

    async fn upload(
        &self,
        name: &str,
        to: &mut dyn MultipartUpload,
        mut from: impl Read,
        bytes: u64,
    ) -> Result<()> {
        let (mut pieces, mut left) = (JoinSet::new(), bytes);
        loop {
            if left > 0 && pieces.len() < UPLOADS_MAX {
                pieces.spawn(to.put_part(take(&mut from, left.min(UPLOAD_BYTES))?.into()));
                left = left.saturating_sub(UPLOAD_BYTES);
            } else if let Some(sent) = pieces.join_next().await {
                sent.expect("an upload does not panic").map_err(|error| self.failed(name, error))?;
            } else {
                return to.complete().await.map(drop).map_err(|error| self.failed(name, error));
            }
        }
    }

    /// As [`sweep::sweep`] says. A bucket has nothing of the kind.
    pub fn sweep(&self, folder: &str, before: SystemTime, pruned: &mut Pruned) -> Result<()> {
        if !self.is_folder() {
            return Ok(());
        }
        let path = self.url.to_file_path().expect("the URL of a folder has no host").join(folder);
        match sweep::sweep(&path, before, pruned) {
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
                Err(Error::Unreachable { object: self.url_of(folder), cause: error.to_string() })
            }
            _ => Ok(()),
        }
    }

    pub async fn delete(&self, names: Vec<String>) -> Result<()> {
        let mut results = self.store.delete_stream(stream::iter(names).map(|name| Ok(name.into())).boxed());
        while let Some(result) = results.next().await {
            match result {
                Ok(_) => self.has_deleted.store(true, Ordering::Relaxed),
                Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(self.failed("", error)),
            }
        }
        Ok(())
    }
}

fn take(content: &mut impl Read, bytes: u64) -> Result<Vec<u8>> {
    let mut piece = vec![0; bytes as usize];
    content.read_exact(&mut piece)?;
    Ok(piece)
}
