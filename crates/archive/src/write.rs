//! Building objects a write at a time, and storing them. A large one is built in a temporary file.
//!
//! Only [`Archive::put`] asks anything of the bucket, and it can be repeated until it succeeds.

use std::io::{Read, Seek, Write as _};
use std::ops::Range;
use std::time::Duration;

use tempfile::SpooledTempFile;
use tessera_model::{Cell, ClusterId, Row, Span, Timestamp, codec};
use xxhash_rust::xxh3::xxh3_64;

use crate::bucket::Listed;
use crate::error::require;
use crate::format::block::{self, Digest, Encoder, WriteView};
use crate::format::head::{Block, Contents, Head, Part, Section, Slice};
use crate::read::section::SectionReader;
use crate::read::windows::ALWAYS;
use crate::{Archive, Error, Format, Origin, Region, Result, Write, cells_of, format};

/// The sections of an object.
struct Body {
    archive: Archive,
    origin: Origin,
    file: SpooledTempFile,
    bytes: u64,
    section_start: u64,
    table: Vec<Block>,
    block: Encoder,
    format: Format,
    /// A call has failed, so the object might lack something that its head would claim.
    is_spoilt: bool,
}

impl Body {
    fn new(archive: &Archive, origin: Origin) -> Self {
        let file =
            tempfile::spooled_tempfile_in(archive.options.object_memory_bytes, &archive.options.scratch);
        let (archive, table, block) = (archive.clone(), Vec::new(), Encoder::default());
        Self {
            archive,
            origin,
            file,
            bytes: 0,
            section_start: 0,
            table,
            block,
            format: Format::First,
            is_spoilt: false,
        }
    }

    fn guarded(&mut self, step: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        step(self).inspect_err(|_| self.is_spoilt = true)
    }

    fn push(&mut self, write: WriteView) -> Result<()> {
        let bytes = write.cell.key().len() + write.value.map_or(0, <[u8]>::len);
        require(bytes <= block::BYTES_MAX / 4, "a row must be 16 MiB at most")?;
        require(
            write.is_loadable(self.archive.options.is_outcome),
            "an outcome's cell must hold an outcome",
        )?;
        if self.block.bytes() == 0 {
            let (first_cell, first_time) = (write.cell.to_cell(), write.version.at);
            self.table.push(Block { first_cell, first_time, bytes: 0, checksum: 0 });
        }
        self.format = self.format.max(write.format().min(self.archive.format));
        self.block.push(write);
        if self.block.bytes() >= self.archive.options.block_bytes { self.end_block() } else { Ok(()) }
    }

    fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.bytes += bytes.len() as u64;
        Ok(self.file.write_all(bytes)?)
    }

    fn end_block(&mut self) -> Result<()> {
        let Some(line) = self.table.last_mut().filter(|_| self.block.bytes() > 0) else { return Ok(()) };
        let block = self.block.finish();
        (line.bytes, line.checksum) = (block.len() as u32, xxh3_64(&block));
        self.append(&block)
    }

    fn end_section(&mut self) -> Result<Section> {
        self.end_block()?;
        let (table_start, mut table) = (self.bytes, Vec::new());
        codec::encode(&mut table, &std::mem::take(&mut self.table));
        self.append(&table)?;
        let start = std::mem::replace(&mut self.section_start, self.bytes);
        Ok(Section { start, table_start, end: self.bytes, table_checksum: xxh3_64(&table) })
    }

    fn seal(self, contents: Contents, period: Option<Duration>) -> Result<Sealed> {
        require(!self.is_spoilt, "an object cannot be finished after an error")?;
        let (cluster, body_bytes) = (self.archive.cluster(), self.bytes);
        let index = Head { cluster, origin: self.origin, body_bytes, contents };
        let head = format::encode_as(self.format, &index);
        Ok(Sealed {
            name: self.archive.name_of(&index, &head),
            cluster,
            period,
            head,
            body: self.file,
            body_bytes,
        })
    }
}

/// A finished object that is yet to be stored.
pub struct Sealed {
    name: String,
    cluster: ClusterId,
    /// The length of the periods by which its slices are filed.
    period: Option<Duration>,
    head: Vec<u8>,
    body: SpooledTempFile,
    body_bytes: u64,
}

impl Sealed {
    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn bytes(&self) -> u64 {
        self.head.len() as u64 + self.body_bytes
    }

    /// Has these slices stored among the [doubted](crate::Doubted) ones.
    #[must_use]
    pub fn doubted(self) -> Self {
        Self { name: format::name::doubted(&self.name), ..self }
    }
}

/// Builds one object of all the slices that a node has to ship.
pub struct SliceWriter {
    body: Body,
    slices: Vec<(Slice, Section)>,
    /// The times in which its slices must lie.
    period: Option<Range<Timestamp>>,
    period_length: Duration,
}

impl SliceWriter {
    /// Adds a slice: *every* write in the region, in the order of versions and then of cells.
    /// `resumed` is the mark that its keys had at those times.
    pub fn add(
        &mut self,
        region: Region,
        resumed: Timestamp,
        writes: impl IntoIterator<Item = Write>,
    ) -> Result<()> {
        self.add_views(region, resumed, Vec::from_iter(writes).iter().map(Write::view))
    }

    /// The same for writes that are read where they lie.
    pub fn add_views<'a>(
        &mut self,
        region: Region,
        resumed: Timestamp,
        writes: impl IntoIterator<Item = WriteView<'a>>,
    ) -> Result<()> {
        self.body.guarded(|body| {
            let period = self.period.get_or_insert_with(|| body.archive.period_of(region.times.start));
            let fits = !region.is_empty() && Region::all_keys(period.clone()).intersect(&region) == region;
            require(fits, "an object's slices must each cover some of the clients' keys, within one period")?;
            let (mut digest, mut last) = (Digest::default(), None::<WriteView>);
            for write in writes {
                require(*period != ALWAYS, "an idle object must have no write")?;
                let is_inside =
                    region.span.contains(write.cell.key()) && region.times.contains(&write.version.at);
                require(is_inside, "a write must lie in its slice")?;
                let follows = last.is_none_or(|it| (it.version, it.cell) < (write.version, write.cell));
                require(follows, "a slice's writes must be in the order of versions and cells")?;
                digest.add(write);
                body.push(write)?;
                last = Some(write);
            }
            self.slices.push((Slice { region, resumed, digest: digest.sum }, body.end_section()?));
            Ok(())
        })
    }

    /// Adds a slice that is made of others' blocks.
    pub(crate) fn copy(&mut self, slice: Slice, sources: impl Iterator<Item = SectionReader>) -> Result<()> {
        self.body.guarded(|body| {
            for mut source in sources {
                body.format = body.format.max(source.format());
                while let Some((line, block)) = source.next_block()? {
                    body.table.push(line);
                    body.append(&block)?;
                }
            }
            self.slices.push((slice, body.end_section()?));
            Ok(())
        })
    }

    /// About how large the object is so far.
    pub fn bytes(&self) -> u64 {
        self.body.bytes
    }

    pub fn finish(self) -> Result<Sealed> {
        require(!self.slices.is_empty(), "an object must have a slice")?;
        self.body.seal(Contents::Slices(self.slices), Some(self.period_length))
    }
}

/// Builds one part of a base. Dropping it abandons the part.
pub struct PartWriter {
    body: Body,
    start: Cell,
    from: Timestamp,
    last: Option<Cell>,
    newest: Option<Timestamp>,
}

/// What is known of a part once its last row has been read.
pub struct PartEnd {
    /// The first cell that it does not cover, where the next part starts.
    pub cell: Cell,
    /// Above every write that its rows may have.
    pub to: Timestamp,
    /// The resumption mark, which must not have changed since the first row.
    pub resumed: Timestamp,
    /// Outcomes of ids that are older may have expired.
    pub horizon: Timestamp,
}

impl PartWriter {
    pub fn push(&mut self, cell: Cell, row: &Row) -> Result<()> {
        self.body.guarded(|body| {
            let follows = self.last.as_ref().map_or_else(|| self.start <= cell, |last| *last < cell);
            require(follows, "a part's rows must be in the order of their cells")?;
            let version = matches!(cell, Cell::Value(_)).then_some(row.version);
            self.newest = self.newest.max(version.map(|version| version.at));
            let cell = self.last.insert(cell).view();
            body.push(WriteView {
                version: version.unwrap_or_default(),
                cell,
                value: Some(&row.value),
                expiry: row.expiry,
            })
        })
    }

    /// About how large the object is so far.
    pub fn bytes(&self) -> u64 {
        self.body.bytes
    }

    pub fn finish(mut self, end: PartEnd) -> Result<Sealed> {
        let PartEnd { cell, to, resumed, horizon } = end;
        let cells = self.start..cell;
        let fits = cells_of(&Span::data()).iter().any(|all| all.start <= cells.start && cells.end <= all.end);
        require(
            fits && !cells.is_empty(),
            "a part must cover either values or outcomes of the clients' keys",
        )?;
        require(self.last.is_none_or(|last| last < cells.end), "a part must end after its last row")?;
        require(
            self.from <= to && self.newest < Some(to),
            "a part's time must end after its rows' versions",
        )?;
        let (part, section) =
            (Part { cells, from: self.from, to, resumed, horizon }, self.body.end_section()?);
        self.body.seal(Contents::Part(Box::new((part, section))), None)
    }
}

impl Archive {
    pub fn slice_writer(&self, origin: Origin) -> SliceWriter {
        SliceWriter {
            body: Body::new(self, origin),
            slices: Vec::new(),
            period: None,
            period_length: self.period(),
        }
    }

    /// The same for slices without a write, which may cross the ends of periods. Builds before cluster version 9 see a gap there.
    pub fn idle_writer(&self, origin: Origin) -> SliceWriter {
        SliceWriter { period: Some(ALWAYS), ..self.slice_writer(origin) }
    }

    /// Begins a part at a cell. Its rows must have every write below `from`.
    pub fn part_writer(&self, origin: Origin, start: Cell, from: Timestamp) -> PartWriter {
        PartWriter { body: Body::new(self, origin), start, from, last: None, newest: None }
    }

    /// Returns once the object is durable. One that is there already is checked, and never overwritten.
    pub fn put(&self, object: &mut Sealed) -> Result<()> {
        let (name, bytes) = (object.name.clone(), object.bytes());
        self.check_cluster(object.cluster, || name.clone())?;
        object.body.rewind()?;
        self.check_label()?;
        if object.period.is_some_and(|period| period != self.period()) {
            let cause = "the archive was begun again, with another period".into();
            return Err(Error::Unreachable { object: self.bucket.url_of(&name), cause });
        }
        if self.upload(&name, object.head.chain(&mut object.body), bytes)? {
            return Ok(());
        }
        let bytes = self.wait(self.bucket.size(&name))?;
        match self.wait(self.head(Listed { name, bytes }))?.expect("it is named as objects are") {
            (found, Contents::Part(part)) => self.read_all(&found, part.1).check(),
            (found, Contents::Slices(all)) => {
                all.iter().try_for_each(|it| self.read_all(&found, it.1).check())
            }
        }
    }

    pub(crate) fn store(&self, name: &str, content: impl Read, bytes: u64) -> Result<bool> {
        if self.bucket.is_folder() {
            self.check_label()?;
        }
        self.upload(name, content, bytes)
    }

    /// Check the label first, or a folder that is no longer mounted would be made anew, on the node's own disk.
    fn upload(&self, name: &str, content: impl Read, bytes: u64) -> Result<bool> {
        let is_new = self.wait(self.bucket.create(name, content, bytes))?;
        // The mount may have gone meanwhile. If it is back already, it hides what was written beneath it.
        if self.bucket.is_folder() {
            self.check_label()?;
        }
        // A gateway may have answered in the bucket's place.
        if self.wait(self.bucket.size(name))? != bytes && is_new {
            let cause = "its upload was accepted, but it has another length".into();
            return Err(Error::Unreachable { object: self.bucket.url_of(name), cause });
        }
        Ok(is_new)
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, io};

    use super::*;
    use crate::Options;

    /// Zeros, which do something whenever they are read.
    struct Zeros<F>(F);

    impl<F: FnMut() -> io::Result<()>> Read for Zeros<F> {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            self.0()?;
            io::repeat(0).read(buffer)
        }
    }

    #[test]
    fn an_object_does_not_count_as_stored_if_the_mount_goes_while_it_is_written() {
        let disk = tempfile::tempdir().unwrap();
        let [mount, away] = ["archive", "away"].map(|name| disk.path().join(name));
        let url = format!("file://{}", mount.display());
        let archive = Archive::create(&url, ClusterId(1), Options::new(|_| true)).unwrap();

        let stored = archive.store("slices/1", Zeros(|| fs::rename(&mount, &away)), 1);
        assert!(matches!(stored, Err(Error::NoArchive { .. })), "{stored:?}");

        fs::remove_dir_all(&mount).unwrap();
        fs::rename(&away, &mount).unwrap();
        assert!(archive.store("slices/1", io::repeat(0), 1).unwrap());
    }
}
