//! Faults that do not pass: a disk that is lost, or lies. A range survives one at a time, so a round
//! has one, and ends only when the cluster has made it good.
//!
//! An old disk, and a journal whose last group is damaged, look sound from within. Only a peer that
//! remembers more can tell (R14), so these come while all peers are up, and no other fault begins
//! until the node has had its verdict. A folder that was copied from files must do without that care.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use rustix::process::Signal;
use tessera_map::Map;
use tokio::time::sleep;

use crate::clients::Clients;
use crate::cluster::{Cluster, PATIENCE};
use crate::machine::{Machine, bytes_in};
use crate::nemesis::{Fault, Nemesis};
use crate::network::Flaw;

const PAGE_BYTES: usize = 4096;
/// Long enough for a node under load to have shown its peers something that the old disk lacks.
const BACKUP_AGE: Duration = Duration::from_secs(2);
/// Longer than a starting node waits for a silent peer, unless it knows that its folder was copied.
const WITNESSES_AWAY: Duration = Duration::from_secs(4);
/// Long enough for the others to have forgotten something without a node, and kept it in their backlogs.
const BACKLOG_AGE: Duration = Duration::from_secs(2);

impl Nemesis<'_> {
    pub async fn damage(&mut self, clients: &Clients, fault: Fault, before: &Map) -> Result<()> {
        let (fleet, cluster) = (self.fleet, &clients.cluster);
        let is_old = matches!(fault, Fault::OldDisk | Fault::OldDiskWithoutWitness);
        let needs_witnesses = is_old || matches!(fault, Fault::JournalFlip | Fault::JournalTailFlip);
        if needs_witnesses {
            cluster.serving(&fleet.all()).await?;
        }
        let target = self.aim(clients, fault).await;
        let (machine, identity) = (&fleet.machines[target], fleet.member_on(&cluster.map(), target));
        let (data, backup) = (machine.data(), machine.folder.join("backup"));
        self.check_disks(&cluster.map(), before, None)?;
        self.damaged = Some((target, fault));
        let stranger =
            (fault == Fault::OldDiskWithoutWitness).then(|| self.partner_of(&cluster.map(), target));
        let witnesses = stranger.map_or(vec![], |stranger| fleet.all_but(&[target, stranger]));
        if let Some(stranger) = stranger {
            say!("  n{} sees nothing of it", stranger + 1);
            fleet.network.spoil_both_ways(&[stranger], &fleet.all_but(&[stranger]), Flaw::Reset);
        }
        if is_old {
            machine.freeze();
            copy_folder(&data, &backup)?;
            machine.signal(Signal::CONT);
            sleep(BACKUP_AGE).await;
        }
        machine.kill();
        witnesses.iter().for_each(|&index| fleet.machines[index].freeze());
        match fault {
            Fault::EmptyDisk => fs::remove_dir_all(&data)?,
            Fault::DisownedDisk => fs::rename(&data, &backup)?,
            Fault::OldDisk | Fault::OldDiskWithoutWitness => machine.replace_data(&backup)?,
            Fault::JournalFlip => flip_in_journal(&data, 1..200, &mut self.rng)?,
            Fault::JournalTailFlip => flip_in_journal(&data, 0..1, &mut self.rng)?,
            _ => flip_in_store(&data, &mut self.rng)?,
        }
        if data.exists() {
            machine.start(false)?
        } else {
            machine.start_empty().await?
        }
        if stranger.is_some() {
            fleet.network.heal();
            sleep(WITNESSES_AWAY).await;
            witnesses.iter().for_each(|&index| fleet.machines[index].signal(Signal::CONT));
        }
        let successor = async |identity| {
            let map = cluster.map_where(|map| fleet.member_on(map, target) != identity, PATIENCE).await;
            map.map(|map| fleet.member_on(&map, target))
        };
        if is_old {
            successor(identity).await.context("an old disk was not found out")?;
        }
        if fault == Fault::DisownedDisk {
            let second = successor(identity).await.context("an empty disk did not join")?;
            self.linger(1000).await;
            machine.kill();
            machine.replace_data(&backup)?;
            machine.start(false)?;
            successor(second).await.context("a disk that was given up was not set aside")?;
        }
        if needs_witnesses {
            cluster.serving(&[target]).await?;
        }
        Ok(())
    }

    /// Whoever is away must then take a copy in place of these blocks. Their nodes go on using the files.
    pub async fn flip_in_backlogs(&mut self, cluster: &Cluster) {
        sleep(BACKLOG_AGE).await;
        let folders = self.fleet.machines.iter().map(|machine| machine.data().join("current/store/backlog"));
        for file in folders.filter_map(|folder| files_in(&folder).ok()).flatten() {
            if flip(&file, self.rng.u64(..bytes_in(&file).max(1)), &mut self.rng).is_ok() {
                cluster.tally.add("harm done", "bits flipped in backlogs");
            }
        }
    }

    /// No fault but damage may cost a node its disk or any of its rows: no failed write or sync, no
    /// full disk and no mix-up of folders.
    fn check_disks(&self, now: &Map, before: &Map, damaged: Option<(usize, Fault)>) -> Result<()> {
        for (index, machine) in self.fleet.machines.iter().enumerate() {
            let (name, fault) =
                (&machine.name, damaged.filter(|(one, _)| *one == index).map(|(_, fault)| fault));
            let kept = self.fleet.member_on(now, index) == self.fleet.member_on(before, index);
            let journal_was_sound = fault.is_none_or(|fault| fault == Fault::DataFlip);
            ensure!(kept || !journal_was_sound, "{name} gave up a disk whose journal was sound");
            ensure!(
                fault.is_some() || !was_repaired(machine),
                "{name} repaired a store that nobody had damaged"
            );
        }
        Ok(())
    }

    /// Waits for the cluster to be whole, and checks that only a damaged journal cost a disk. Damage
    /// that nothing has read yet must not meet the next round's, so that disk is replaced too.
    pub async fn make_good(&mut self, cluster: &Cluster, before: &Map) -> Result<()> {
        cluster.rest(&cluster.all()).await?;
        let (fleet, damaged) = (self.fleet, self.damaged.take());
        let kept = |map: &Map, index| fleet.member_on(map, index) == fleet.member_on(before, index);
        self.check_disks(&cluster.map(), before, damaged)?;
        let Some((damaged, _)) = damaged else { return Ok(()) };
        let noticed = !kept(&cluster.map(), damaged);
        let repaired = was_repaired(&fleet.machines[damaged]);
        let kept_as = if repaired { "repaired" } else { "harmless or unread" };
        cluster.tally.add("damaged disks", if noticed { "replaced" } else { kept_as });
        if !noticed {
            wipe(&fleet.machines[damaged]).await?;
            cluster
                .map_where(|map| !kept(map, damaged), PATIENCE)
                .await
                .context("an empty disk did not join")?;
            cluster.rest(&cluster.all()).await?;
        }
        Ok(())
    }
}

fn was_repaired(machine: &Machine) -> bool {
    machine.data().join("current/store/damaged").exists()
}

async fn wipe(machine: &Machine) -> Result<()> {
    machine.kill();
    fs::remove_dir_all(machine.data())?;
    machine.start_empty().await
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
