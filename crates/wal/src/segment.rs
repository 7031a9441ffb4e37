//! A file that holds a run of pages.
//!
//! Its name says nothing of what is in it. Which pages it holds is written in the pages themselves, so
//! putting it to new use takes no change to the folder.

use std::io;
use std::ops::Range;

use crate::page::{self, Buffer, Header, Start};
use crate::{Error, File, Folder};

const FORMAT: &str = "v2-";
const SEGMENT_EXTENSION: &str = "segment";

pub struct Segment<F: Folder> {
    pub id: u64,
    file: F::File,
    pub identity: u64,
    /// The numbers of its pages. Those of a spare mean nothing.
    pub pages: Range<u64>,
    /// The first group that begins here.
    pub first_group: Option<Start>,
}

fn name(id: u64) -> String {
    format!("{FORMAT}{id:08}.{SEGMENT_EXTENSION}")
}

fn stem(name: &str) -> Option<&str> {
    name.strip_suffix(SEGMENT_EXTENSION)?.strip_suffix('.')
}

pub fn id_in(name: &str) -> Option<u64> {
    stem(name)?.strip_prefix(FORMAT)?.parse().ok()
}

impl<F: Folder> Segment<F> {
    /// Writes the whole file, so that later syncs have only data to carry.
    pub fn create(folder: &F, id: u64, bytes: u64) -> io::Result<Self> {
        Self::create_by(folder, id, bytes, File::write)
    }

    pub fn create_in_background(folder: &F, id: u64, bytes: u64) -> io::Result<Self> {
        Self::create_by(folder, id, bytes, |file, offset, zeros| {
            folder.write_in_background(file, offset, zeros)
        })
    }

    fn create_by(
        folder: &F,
        id: u64,
        bytes: u64,
        write: impl Fn(&F::File, u64, &[u8]) -> io::Result<()>,
    ) -> io::Result<Self> {
        let pages = 0..bytes.div_ceil(F::PAGE_BYTES as u64).max(1);
        let file = folder.create(&name(id))?;
        let segment = Self { id, identity: file.identity()?, file, pages, first_group: None };
        segment.erase_by(0, write)?;
        folder.sync()?;
        Ok(segment)
    }

    pub fn open_all(folder: &F) -> Result<Vec<Self>, Error> {
        let open = |found: String| {
            let id = id_in(&found).ok_or_else(|| Error::UnknownFormat(found.clone()))?;
            let file = folder.open_file(&found)?;
            let pages = 0..file.size()? / F::PAGE_BYTES as u64;
            Ok(Self { id, identity: file.identity()?, file, pages, first_group: None })
        };
        folder.list()?.into_iter().filter(|found| stem(found).is_some()).map(open).collect()
    }

    /// Learns which pages the file was last used for, and returns the newest whole one.
    pub fn survey(&mut self, buffer: &mut Buffer) -> io::Result<Option<Header>> {
        let mut newest: Option<(u64, Header)> = None;
        for stride in page::strides(self.pages.clone()) {
            for (index, page) in stride.clone().zip(self.read(stride, buffer)?.chunks(F::PAGE_BYTES)) {
                if let Some((header, _)) = page::decode(page)
                    && let Some(first) = header.number.checked_sub(index)
                    && newest.as_ref().is_none_or(|(_, newest)| header.number > newest.number)
                {
                    newest = Some((first, header));
                }
            }
        }
        Ok(newest.map(|(first, header)| {
            self.renumber(first);
            header
        }))
    }

    pub fn renumber(&mut self, first: u64) {
        self.pages = first..first.saturating_add(self.pages.end - self.pages.start);
        self.first_group = None;
    }

    pub fn bytes(&self) -> u64 {
        self.offset(self.pages.end)
    }

    pub fn read<'a>(&self, pages: Range<u64>, buffer: &'a mut Buffer) -> io::Result<&'a [u8]> {
        let bytes = buffer.pages(pages.end - pages.start, F::PAGE_BYTES);
        self.file.read(self.offset(pages.start), bytes)?;
        Ok(bytes)
    }

    pub fn write(&self, first: u64, pages: &[u8]) -> io::Result<()> {
        self.file.write(self.offset(first), pages)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    /// Durably fills this page and all later ones with zeros.
    pub fn erase_from(&self, first: u64) -> io::Result<()> {
        self.erase_by(first, File::write)
    }

    fn erase_by(&self, first: u64, write: impl Fn(&F::File, u64, &[u8]) -> io::Result<()>) -> io::Result<()> {
        let mut zeros = Buffer::default();
        for stride in page::strides(first..self.pages.end) {
            write(
                &self.file,
                self.offset(stride.start),
                zeros.pages(stride.end - stride.start, F::PAGE_BYTES),
            )?;
        }
        self.sync()
    }

    pub fn remove(self, folder: &F) -> io::Result<()> {
        folder.remove(&name(self.id))
    }

    fn offset(&self, page: u64) -> u64 {
        (page - self.pages.start) * F::PAGE_BYTES as u64
    }
}

/// Among segments in order, the one that holds the page, or else the next.
pub fn index_of<F: Folder>(segments: &[Segment<F>], page: u64) -> usize {
    segments.partition_point(|segment| segment.pages.end <= page)
}

/// Remembers one group for each segment, which is all that a trim needs to free whole segments.
pub fn note_group<F: Folder>(segments: &mut [Segment<F>], group: Start) {
    segments[index_of(segments, group.page)].first_group.get_or_insert(group);
}
