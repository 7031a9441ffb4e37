//! Opening an archive, and finding its objects.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tessera_model::{ClusterId, Timestamp};
use tokio::runtime::Runtime;

use crate::bucket::{Bucket, Listed, READS_MAX};
use crate::error::{OnProblem, require};
use crate::fence::ReadFences;
use crate::format::head::{Contents, Head, Object, Part, Slice, Stored};
use crate::format::{self, name};
use crate::label::Label;
use crate::{Error, Format, Progress, Result};

pub(crate) const LABEL: &str = "ARCHIVE";
/// The period that nodes give a new archive, in ticks.
pub const PERIOD_TICKS: u32 = 300;

/// It has no `Debug`, since it holds secrets.
#[derive(Clone)]
pub struct Options {
    /// The usual `AWS_*` variables.
    pub variables: Vec<(String, String)>,
    /// Without keys, get them from the cloud's metadata or token service. That spares handing out keys, but is off so that
    /// a forgotten key sends no request to an address that nobody named. Turn it on where machines have roles
    /// (`journal/decisions/archive-library.md`).
    pub uses_machine_role: bool,
    /// Whether a node could load this value from an outcome's cell. No other is written or read.
    pub is_outcome: fn(&[u8]) -> bool,
    /// An object is built in memory up to this size.
    pub object_memory_bytes: usize,
    /// Where large objects are built, and writes are sorted. The files have no names, so none outlasts the process.
    pub scratch: PathBuf,
    /// How much memory a cut sorts in.
    pub sort_bytes: usize,
    /// How much a writer compresses at once, which is also the least that a reader fetches.
    pub block_bytes: usize,
    /// The period of a new archive. An existing one keeps its own.
    pub period: Duration,
    /// For how long a failed request is repeated.
    pub retry_for: Duration,
    /// A read of a folder fails after this time. That is for those whose callers have somewhere else to go.
    pub folder_patience: Duration,
}

impl Options {
    /// Takes the `AWS_*` variables from the environment.
    pub fn new(is_outcome: fn(&[u8]) -> bool) -> Self {
        let variables = std::env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()))
            .filter(|(name, _)| name.starts_with("AWS_"));
        Self {
            variables: variables.collect(),
            uses_machine_role: false,
            is_outcome,
            object_memory_bytes: 4 << 20,
            scratch: std::env::temp_dir(),
            sort_bytes: 48 << 20,
            block_bytes: 64 << 10,
            period: Duration::from_secs(300),
            retry_for: Duration::from_secs(10),
            folder_patience: Duration::MAX,
        }
    }
}

/// One cluster's archive. Clones share their connections, and any number of threads may use them.
#[derive(Clone)]
pub struct Archive {
    pub(crate) bucket: Arc<Bucket>,
    pub(crate) options: Arc<Options>,
    progress: Arc<Progress>,
    threads: Arc<Threads>,
    cluster: ClusterId,
    pub(crate) period_nanos: Arc<AtomicU64>,
    pub(crate) read_fences: Arc<ReadFences>,
    /// The newest that it gives to slices and parts.
    pub(crate) format: Format,
}

/// Ends without waiting, since a request to a dead mount may never return.
struct Threads(Option<Runtime>);

impl Drop for Threads {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

impl Archive {
    /// Opens the archive of whatever cluster is there.
    pub fn open(url: &str, options: Options) -> Result<Self> {
        Self::connect(url, options, None, false)
    }

    /// Opens this cluster's archive, and begins one if there is none.
    pub fn create(url: &str, cluster: ClusterId, options: Options) -> Result<Self> {
        let label = Label::new(cluster, options.period)?;
        let archive = Self::connect(url, options, Some(label), true)?.of_cluster(cluster)?;
        archive.put_label().map(|_| archive)
    }

    /// Refuses the archive of any other cluster.
    pub fn of_cluster(self, expected: ClusterId) -> Result<Self> {
        let (object, found) = (self.bucket.url_of(LABEL), self.cluster());
        if found == expected { Ok(self) } else { Err(Error::Foreign { object, found, expected }) }
    }

    /// It goes by the `new` label if it finds none, but does not store that.
    pub(crate) fn connect(
        url: &str,
        options: Options,
        new: Option<Label>,
        makes_folder: bool,
    ) -> Result<Self> {
        require(options.block_bytes <= format::block::BYTES_MAX / 2, "a block must be 32 MiB at most")?;
        let bucket = Bucket::open(url, &options, makes_folder)?;
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime =
            builder.worker_threads(2).max_blocking_threads(16).thread_name("archive").enable_all().build();
        let runtime =
            runtime.map_err(|error| Error::Settings(format!("its threads did not start ({error})")))?;
        let label = runtime.block_on(Label::read(&bucket))?.or(new).ok_or_else(|| bucket.no_archive())?;
        Ok(Self {
            bucket: bucket.into(),
            options: options.into(),
            progress: Arc::default(),
            threads: Threads(Some(runtime)).into(),
            cluster: label.cluster,
            read_fences: Arc::default(),
            format: Format::First,
            period_nanos: Arc::new(label.period_nanos.get().into()),
        })
    }

    /// A clone whose slices and parts take formats up to this one, if what they hold needs it.
    #[must_use]
    pub fn writing(&self, format: Format) -> Self {
        Self { format, ..self.clone() }
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    /// How much of its objects this and its clones have fetched.
    pub fn read_bytes(&self) -> u64 {
        self.bucket.read_bytes.load(Relaxed)
    }

    /// Whether it or one of its clones has deleted an object.
    pub fn has_deleted(&self) -> bool {
        self.bucket.has_deleted.load(Relaxed)
    }

    /// What this and its clones are working on.
    pub fn progress(&self) -> &Progress {
        &self.progress
    }

    pub fn period(&self) -> Duration {
        Duration::from_nanos(self.period_nanos.load(Relaxed))
    }

    /// That with which its backup was first started.
    pub fn tick(&self) -> Duration {
        self.period() / PERIOD_TICKS
    }

    /// The period that has this time. All slices of an object lie in one, unless it is [idle](crate::idle), so readers
    /// need to know only one at a time.
    pub fn period_of(&self, time: Timestamp) -> Range<Timestamp> {
        let nanos = self.period_nanos.load(Relaxed);
        let start = time.0 - time.0 % nanos;
        Timestamp(start)..Timestamp(start.saturating_add(nanos))
    }

    pub(crate) fn runtime(&self) -> &Runtime {
        self.threads.0.as_ref().expect("it is taken only in the drop")
    }

    pub(crate) fn wait<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime().block_on(future)
    }

    pub(crate) fn check_cluster(&self, found: ClusterId, object: impl FnOnce() -> String) -> Result<()> {
        let expected = self.cluster();
        if found == expected { Ok(()) } else { Err(Error::Foreign { object: object(), found, expected }) }
    }

    /// The periods that have objects, and overlap these times.
    pub(crate) fn periods(&self, times: Range<Timestamp>) -> Result<Vec<Range<Timestamp>>> {
        let folders = self.wait(self.bucket.folders(name::SLICES))?;
        let periods = folders.iter().filter_map(|start| Some(self.period_of(Timestamp(start.parse().ok()?))));
        Ok(periods.filter(|period| period.start < times.end && times.start < period.end).collect())
    }

    /// The objects of this time's period that end after it.
    pub(crate) fn list_slices(&self, after: Timestamp) -> Result<Vec<Listed>> {
        let first = name::number(after.0.saturating_add(1));
        self.wait(self.bucket.list(&name::period(self.period_of(after).start), &first))
    }

    pub(crate) fn slices(
        &self,
        listed: Vec<Listed>,
        on_problem: OnProblem,
    ) -> Result<Vec<Arc<Stored<Slice>>>> {
        let mut all = Vec::new();
        self.each_head(listed, on_problem, |object, contents| match contents {
            Contents::Slices(slices) => all.extend(slices.into_iter().map(|it| Stored::new(&object, it))),
            Contents::Part(_) => unreachable!("a part's name is not among those of slices"),
        })?;
        Ok(all)
    }

    /// The parts that a cut at this time could begin with. Where they overlap, the last is the one to use.
    pub(crate) fn parts(&self, at: Timestamp, on_problem: OnProblem) -> Result<Vec<Arc<Stored<Part>>>> {
        let mut listed = self.wait(self.bucket.list(name::BASES, "0"))?;
        listed.retain(|object| name::parse(&object.name).is_some_and(|name| name.to <= at));
        self.listed_parts(listed, on_problem)
    }

    pub(crate) fn listed_parts(
        &self,
        listed: Vec<Listed>,
        on_problem: OnProblem,
    ) -> Result<Vec<Arc<Stored<Part>>>> {
        let mut all = Vec::new();
        self.each_head(listed, on_problem, |object, contents| match contents {
            Contents::Part(part) => all.push(Stored::new(&object, *part)),
            Contents::Slices(_) => unreachable!("the name of slices is not among those of parts"),
        })?;
        // An import that is run again has only a later horizon to tell.
        all.sort_by_key(|part| (part.from, part.to, part.horizon));
        Ok(all)
    }

    fn each_head(
        &self,
        mut listed: Vec<Listed>,
        on_problem: OnProblem,
        mut take: impl FnMut(Arc<Object>, Contents),
    ) -> Result<()> {
        if listed.is_empty() {
            return Ok(());
        }
        let fences = self.fences()?;
        listed.retain(|object| !fences.shut_out(&object.name));
        let mut heads =
            stream::iter(listed).map(|object| self.head_unless_deleted(object)).buffered(READS_MAX);
        while let Some(head) = self.wait(heads.next()) {
            match head {
                Ok(Some((_, Contents::Part(part)))) if fences.void(&part.0) => {}
                Ok(Some((object, contents))) => take(object, contents),
                Ok(None) => {}
                Err(error) => on_problem(error)?,
            }
        }
        Ok(())
    }

    /// An object may have been pruned since it was listed. If it was needed, that shows as a gap.
    async fn head_unless_deleted(&self, listed: Listed) -> Result<Option<(Arc<Object>, Contents)>> {
        let name = listed.name.clone();
        match self.head(listed).await {
            Err(Error::Missing { .. }) if !self.bucket.has(LABEL).await? => Err(self.bucket.no_archive()),
            Err(Error::Missing { object }) if self.bucket.has(&name).await? => {
                Err(Error::Unreachable { object, cause: "it was absent for a moment".into() })
            }
            Err(Error::Missing { .. }) => Ok(None),
            head => head,
        }
    }

    /// `None` for a file that is not named as objects are, such as one that a copying tool has left.
    pub(crate) async fn head(&self, listed: Listed) -> Result<Option<(Arc<Object>, Contents)>> {
        let Listed { name, bytes } = listed;
        let Some(name::Parsed { head_bytes, hash, .. }) = name::parse(&name) else { return Ok(None) };
        let check = |holds: bool, what| if holds { Ok(()) } else { Err(self.bucket.damaged(&name, what)) };
        check((1..=bytes).contains(&head_bytes), "it is cut short")?;
        let encoded = self.bucket.get_range(&name, 0..head_bytes).await?;
        check(name::hash(&encoded) == hash, "its index does not match the hash in its name")?;
        let (head, format): (Head, _) = format::decode_with_format(&self.bucket, &name, &encoded)?;
        self.check_cluster(head.cluster, || self.bucket.url_of(&name))?;
        let usual = self.name_of(&head, &encoded);
        let is_doubted = matches!(head.contents, Contents::Slices(_)) && name::doubted(&usual) == name;
        check(usual == name || is_doubted, "it was renamed or moved")?;
        check(bytes - head_bytes == head.body_bytes, "its length has changed")?;
        Ok(Some((Arc::new(Object { name, head_bytes, bytes, origin: head.origin, format }), head.contents)))
    }

    pub(crate) fn name_of(&self, head: &Head, encoded: &[u8]) -> String {
        let (folder, to) = match &head.contents {
            Contents::Part(part) => (name::BASES.into(), part.0.to),
            Contents::Slices(slices) => {
                let last = slices.iter().map(|(slice, _)| slice.region.times.clone()).max_by_key(|it| it.end);
                let last = last.unwrap_or_default();
                let period = self.period_of(last.start);
                let is_within =
                    |times: &Range<Timestamp>| period.start <= times.start && times.end <= period.end;
                let is_idle = !slices.iter().all(|(slice, _)| is_within(&slice.region.times));
                (if is_idle { name::IDLE.into() } else { name::period(period.start) }, last.end)
            }
        };
        name::object(&folder, to, head.origin.writer, encoded)
    }
}
