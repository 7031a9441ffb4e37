//! C5: cuts every slice from every node's change log, again and again, and compares them all.
//!
//! The archive gets each slice from one holder, so `tessera backup verify` looks at few of any node's marks, and hardly ever at
//! those of a node that was away.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, bail};
use tessera_changelog::{Files, MemoryFiles, Slice};
use tessera_model::{Cell, Timestamp, Value, Version};
use tessera_protocol::backup::Regions;

const PAUSE: Duration = Duration::from_millis(700);
/// Slices end in other places for each.
const ORDER_BYTES: [u64; 2] = [u64::MAX, 256 << 10];

/// The writes of all slices so far, and what each log has vouched for.
#[derive(Default)]
struct Record {
    writes: BTreeMap<Timestamp, BTreeMap<(Version, Cell), Option<Value>>>,
    vouched: BTreeMap<PathBuf, Regions>,
    all: Regions,
    slices: u64,
    /// Counted once for each log that had it after another.
    seconded_writes: u64,
}

impl Record {
    fn add(&mut self, log: &Path, Slice { region, writes }: &Slice) -> Result<()> {
        let ours = self.vouched.entry(log.into()).or_default();
        let mut lines = BTreeMap::new();
        for (version, cell, value) in writes.to_vec() {
            if !self.all.contains(cell.key(), version.at) {
                self.writes.entry(version.at).or_default().insert((version, cell.clone()), value.clone());
            } else if !ours.contains(cell.key(), version.at) {
                self.seconded_writes += 1;
            }
            if lines.insert((version, cell), value).is_some() {
                bail!("its slice of {region:?} has a write of {version:?} twice");
            }
        }
        let known = self.writes.range(region.times.clone()).flat_map(|(_, writes)| writes);
        let known = known.filter(|((_, cell), _)| region.span.contains(cell.key()));
        let others =
            Vec::from_iter(known.filter(|(write, value)| lines.remove(write).as_ref() != Some(value)));
        if !others.is_empty() || !lines.is_empty() {
            bail!(
                "its slice of {region:?} differs from earlier ones, which have {others:?} and lack {lines:?}"
            );
        }
        ours.add(region);
        self.all.add(region);
        self.slices += 1;
        Ok(())
    }
}

/// The node may write meanwhile. It adds to the bodies first, so those are read last.
fn read(folder: &Path) -> io::Result<MemoryFiles> {
    let (mut paths, files) = (vec![], MemoryFiles::default());
    for entry in fs::read_dir(folder)? {
        paths.push(entry?.path());
    }
    for heads in paths.iter().filter(|path| path.extension().is_some_and(|it| it == "heads")) {
        for path in [heads, &heads.with_extension("bodies")] {
            files.append(&path.file_name().unwrap_or_default().to_string_lossy(), 0, &fs::read(path)?)?;
            // A large file is cut shorter and shorter once it has been deleted.
            fs::metadata(path)?;
        }
    }
    Ok(files)
}

fn keep(files: &MemoryFiles, folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    let copy = |(name, end): (String, u64)| fs::write(folder.join(&name), files.read(&name, 0..end)?);
    files.list()?.into_iter().try_for_each(copy)
}

/// Until it is interrupted. If two logs disagree either may be the false one, so all are copied to `evidence`.
pub async fn compare(data_folders: &[PathBuf], evidence: &Path) -> Result<()> {
    let (mut record, mut interruption) = (Record::default(), Box::pin(tokio::signal::ctrl_c()));
    let mut latest = BTreeMap::new();
    for bytes in ORDER_BYTES.into_iter().cycle() {
        let is_last = tokio::time::timeout(PAUSE, &mut interruption).await.is_ok();
        for (number, folder) in data_folders.iter().enumerate() {
            // Its disk may be away, or a segment may just have been dropped.
            let Ok(files) = read(&folder.join("current/store/changelog")) else { continue };
            let slices = files.all_slices(bytes, |_, _| vec![]).context("a log cannot be cut")?;
            latest.insert(number + 1, files);
            if let Err(error) = slices.iter().try_for_each(|slice| record.add(folder, slice)) {
                for (number, files) in latest {
                    keep(&files, &evidence.join(format!("{number}/current/store/changelog")))?;
                }
                bail!("the log of {}: {error}\nAll are kept in {}", folder.display(), evidence.display());
            }
        }
        if is_last {
            break;
        }
    }
    let Record { slices, seconded_writes, vouched, .. } = record;
    anyhow::ensure!(seconded_writes > 0, "no write was in two logs");
    let stretches: usize = vouched.values().map(|regions| regions.iter().count()).sum();
    say!(
        "{slices} slices of {stretches} stretches agree, and another log had a write {seconded_writes} times"
    );
    Ok(())
}
