//! Faults that do not pass: a disk that is lost, or lies. A range survives one at a time, so a round
//! has one, and ends only when the cluster has made it good.
//!
//! An old disk, and a journal whose last group is damaged, look sound from within. Only a peer that
//! remembers more can tell (R14), so these come while all peers are up, and no other fault begins
//! until the node has had its verdict.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use rustix::process::Signal;
use tessera_protocol::map::Map;
use tokio::time::sleep;

use crate::clients::Clients;
use crate::cluster::{Cluster, PATIENCE};
use crate::machine::{Machine, bytes_in};
use crate::nemesis::{Fault, Nemesis};

const PAGE_BYTES: usize = 4096;
/// Long enough for a node under load to have shown its peers something that the old disk lacks.
const BACKUP_AGE: Duration = Duration::from_secs(2);

impl Nemesis<'_> {
    pub async fn damage(&mut self, clients: &Clients, fault: Fault) -> Result<()> {
        let (fleet, cluster) = (self.fleet, &clients.cluster);
        let needs_witnesses = matches!(fault, Fault::OldDisk | Fault::JournalFlip | Fault::JournalTailFlip);
        if needs_witnesses {
            cluster.serving(&fleet.all()).await?;
        }
        let target = self.aim(clients, fault).await;
        let (machine, identity) = (&fleet.machines[target], fleet.member_on(&cluster.map(), target));
        let (data, backup) = (machine.data(), machine.folder.join("backup"));
        self.damaged = Some((target, fault));
        if fault == Fault::OldDisk {
            machine.freeze();
            copy_folder(&data, &backup)?;
            machine.signal(Signal::CONT);
            sleep(BACKUP_AGE).await;
        }
        machine.kill();
        match fault {
            Fault::EmptyDisk => fs::remove_dir_all(&data)?,
            Fault::OldDisk => fs::remove_dir_all(&data).and_then(|()| fs::rename(&backup, &data))?,
            Fault::JournalFlip => flip_in_journal(&data, 1..200, &mut self.rng)?,
            Fault::JournalTailFlip => flip_in_journal(&data, 0..1, &mut self.rng)?,
            _ => flip_in_store(&data, &mut self.rng)?,
        }
        machine.start(false)?;
        if fault == Fault::OldDisk {
            let replaced = |map: &Map| fleet.member_on(map, target) != identity;
            cluster.map_where(replaced, PATIENCE).await.context("an old disk was not found out")?;
        }
        if needs_witnesses {
            cluster.serving(&[target]).await?;
        }
        Ok(())
    }

    /// Waits for the cluster to be whole, and checks that only a damaged journal cost a disk. Damage
    /// that nothing has read yet must not meet the next round's, so that disk is replaced too.
    pub async fn make_good(&mut self, cluster: &Cluster, before: &Map) -> Result<()> {
        cluster.rest(&cluster.all()).await?;
        let (fleet, damaged) = (self.fleet, self.damaged.take());
        let kept = |map: &Map, index| fleet.member_on(map, index) == fleet.member_on(before, index);
        let excused = damaged.filter(|(_, fault)| *fault != Fault::DataFlip).map(|(index, _)| index);
        for index in fleet.all_but(excused.as_slice()) {
            ensure!(kept(&cluster.map(), index), "n{} gave up a disk whose journal was sound", index + 1);
        }
        let Some((damaged, _)) = damaged else { return Ok(()) };
        let noticed = !kept(&cluster.map(), damaged);
        let repaired = fleet.machines[damaged].data().join("current/store/damaged").exists();
        let kept_as = if repaired { "repaired" } else { "harmless or unread" };
        cluster.tally.add("damaged disks", if noticed { "replaced" } else { kept_as });
        if !noticed {
            wipe(&fleet.machines[damaged])?;
            cluster
                .map_where(|map| !kept(map, damaged), PATIENCE)
                .await
                .context("an empty disk did not join")?;
            cluster.rest(&cluster.all()).await?;
        }
        Ok(())
    }
}

fn wipe(machine: &Machine) -> Result<()> {
    machine.kill();
    fs::remove_dir_all(machine.data())?;
    machine.start(false)
}

/// `age` counts pages back from the newest.
fn flip_in_journal(data: &Path, age: std::ops::Range<usize>, rng: &mut Rng) -> Result<()> {
    let mut pages = vec![];
    for file in files_in(&data.join("current/journal"))? {
        for (index, page) in fs::read(&file)?.chunks_exact(PAGE_BYTES).enumerate() {
            let number = u64::from_le_bytes(page[8..16].try_into()?);
            pages.push((std::cmp::Reverse(number), file.clone(), index * PAGE_BYTES));
        }
    }
    pages.sort();
    let (_, file, offset) = pages.get(rng.usize(age) % pages.len().max(1)).context("there is no journal")?;
    flip(file, (offset + rng.usize(..PAGE_BYTES)) as u64, rng)
}

/// A few bits, in files of any kind that the store reads.
fn flip_in_store(data: &Path, rng: &mut Rng) -> Result<()> {
    let mut files = files_in(&data.join("current/store/rows-v2"))?;
    files.retain(|file| !file.to_string_lossy().contains("/LOG") && bytes_in(file) > 0);
    ensure!(!files.is_empty(), "the store has no files to damage");
    for file in rng.choose_multiple(files, 2) {
        flip(&file, rng.u64(..bytes_in(&file)), rng)?;
    }
    Ok(())
}

fn flip(path: &Path, offset: u64, rng: &mut Rng) -> Result<()> {
    say!("  at byte {offset} of {}", path.display());
    let (file, mut byte) = (File::options().read(true).write(true).open(path)?, [0]);
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ 1 << rng.u32(..8)], offset)?;
    Ok(file.sync_data()?)
}

fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if from.is_dir() { copy_folder(&from, &to)? } else { fs::copy(from, to).map(drop)? }
    }
    Ok(())
}

fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files: Vec<_> = fs::read_dir(folder)?.flatten().map(|entry| entry.path()).collect();
    files.retain(|file| file.is_file());
    files.sort();
    Ok(files)
}
