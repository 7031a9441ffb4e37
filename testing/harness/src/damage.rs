//! Faults that do not pass: a disk that is lost, or lies. A range survives one at a time, so a round
//! has one, and ends only when the cluster has made it good.
//!
//! An old disk, and a journal whose end is damaged, look sound from within (R14). They must be safe all the same,
//! whoever is away: they come while other nodes are still recovering, and the next faults do not wait for a verdict.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use futures_util::future::try_join_all;
use rustix::process::Signal;
use tessera_check::Show;
use tessera_map::Map;
use tessera_model::{Answer, Request, RequestId};
use tokio::time::{sleep, timeout};

use crate::clients::Clients;
use crate::cluster::{Cluster, PATIENCE};
use crate::keys::{fresh_id, home_in};
use crate::machine::{Machine, bytes_in};
use crate::nemesis::{Fault, Nemesis};
use crate::network::Flaw;

const PAGE_BYTES: usize = 4096;
/// Long enough for a node under load to have shown its peers something that the old disk lacks.
const BACKUP_AGE: Duration = Duration::from_secs(2);
/// Longer than a starting node waits for a silent peer, if it can prove that its disk is not old.
const WITNESSES_AWAY: Duration = Duration::from_secs(4);
const ASKING_PAUSE: Duration = Duration::from_millis(50);
const LOST_PAGES_MAX: usize = 64;
/// Long enough for the others to have forgotten something without a node, and kept it in their backlogs.
const BACKLOG_AGE: Duration = Duration::from_secs(2);

impl Nemesis<'_> {
    pub async fn damage(&mut self, clients: &Clients, fault: Fault, before: &Map) -> Result<()> {
        let (fleet, cluster) = (self.fleet, &clients.cluster);
        let target = self.aim(clients, fault).await;
        if fault.is_old_disk() {
            // A disk grows old only while its node works.
            cluster.serving(&[target]).await?;
        }
        let (machine, identity) = (&fleet.machines[target], fleet.member_on(&cluster.map(), target));
        let (data, backup) = (machine.data(), machine.folder.join("backup"));
        self.check_disks(&cluster.map(), before, None)?;
        self.damaged = Some((target, fault));
        let stranger = fault.lacks_witnesses().then(|| self.partner_of(&cluster.map(), target));
        let witnesses = stranger.map_or(vec![], |stranger| fleet.all_but(&[target, stranger]));
        if let Some(stranger) = stranger {
            say!("  n{} sees nothing of it", stranger + 1);
            fleet.network.spoil_both_ways(&[stranger], &fleet.all_but(&[stranger]), Flaw::Reset);
        }
        if fault.is_old_disk() {
            machine.freeze();
            copy_folder(&data, &backup)?;
            machine.signal(Signal::CONT);
            sleep(BACKUP_AGE).await;
        }
        let receipts = if stranger.is_some() { close_an_id_in_each_range(cluster).await? } else { vec![] };
        machine.kill();
        witnesses.iter().for_each(|&index| fleet.machines[index].freeze());
        match fault {
            Fault::EmptyDisk => fs::remove_dir_all(&data)?,
            Fault::DisownedDisk => fs::rename(&data, &backup)?,
            Fault::OldDisk | Fault::OldDiskWithoutWitness => machine.replace_data(&backup)?,
            Fault::RollbackWithoutWitness => restore_in_place(&backup, &data)?,
            Fault::RebootOnSnapshot => {
                machine.cut_power();
                restore_in_place(&backup, &data)?;
            }
            Fault::LostJournalEnd => zero_end_of_journal(&data, self.rng.usize(1..=LOST_PAGES_MAX))?,
            Fault::JournalFlip => flip_in_journal(&data, 1..200, &mut self.rng)?,
            Fault::JournalTailFlip => flip_in_journal(&data, 0..1, &mut self.rng)?,
            _ => flip_in_store(&data, &mut self.rng)?,
        }
        if data.exists() {
            machine.start(false)?
        } else {
            machine.start_empty().await?
        }
        if let Some(stranger) = stranger {
            fleet.network.heal();
            let asking =
                receipts.iter().map(|receipt| ask_until_denied(cluster, [target, stranger], receipt));
            timeout(WITNESSES_AWAY, try_join_all(asking)).await.ok().transpose()?;
            cluster.tally.add("trials", "a disk that has lost writes denies none");
            witnesses.iter().for_each(|&index| fleet.machines[index].signal(Signal::CONT));
        }
        let successor = async |identity| {
            let map = cluster.map_where(|map| fleet.member_on(map, target) != identity, PATIENCE).await;
            map.map(|map| fleet.member_on(&map, target))
        };
        if fault == Fault::DisownedDisk {
            let second = successor(identity).await.context("an empty disk did not join")?;
            self.linger(1000).await;
            machine.kill();
            machine.replace_data(&backup)?;
            machine.start(false)?;
            successor(second)
                .await
                .context("a disk that was given up neither took its place again nor was set aside")?;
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
        let (fleet, damaged) = (self.fleet, self.damaged.take());
        let kept = |map: &Map, index| fleet.member_on(map, index) == fleet.member_on(before, index);
        if let Some((old, _)) = damaged.filter(|(_, fault)| fault.is_old_disk()) {
            cluster
                .map_where(|map| !kept(map, old), PATIENCE)
                .await
                .context("an old disk was not found out")?;
        }
        cluster.rest(&cluster.all()).await?;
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

pub fn was_repaired(machine: &Machine) -> bool {
    machine.data().join("current/store/damaged").exists()
}

async fn wipe(machine: &Machine) -> Result<()> {
    machine.kill();
    fs::remove_dir_all(machine.data())?;
    machine.start_empty().await
}

/// Returns the ids, each with the answer that it must have from now on.
async fn close_an_id_in_each_range(cluster: &Cluster) -> Result<Vec<(RequestId, Answer)>> {
    let map = cluster.map();
    let ids = map.ranges().filter(|range| !range.is_system()).map(|range| fresh_id(home_in(range)));
    try_join_all(ids.map(async |id| Ok((id.clone(), cluster.insist(&Request::Close(id)).await?)))).await
}

/// The nodes may refuse for as long as they like. It returns only with a wrong answer.
async fn ask_until_denied(
    cluster: &Cluster,
    nodes: [usize; 2],
    (id, then): &(RequestId, Answer),
) -> Result<()> {
    loop {
        for index in nodes {
            if let Ok(now) = cluster.nodes[index].ask(&Request::Peek(id.clone())).await {
                ensure!(now == *then, "{} was {then:?}, and n{} now says {now:?}", Show(id), index + 1);
            }
            sleep(ASKING_PAUSE).await;
        }
    }
}

/// `age` counts pages back from the newest.
fn flip_in_journal(data: &Path, age: std::ops::Range<usize>, rng: &mut Rng) -> Result<()> {
    let pages = journal_pages(data)?;
    let (file, offset) = pages.get(rng.usize(age) % pages.len().max(1)).context("there is no journal")?;
    flip(file, (offset + rng.usize(..PAGE_BYTES)) as u64, rng)
}

fn zero_end_of_journal(data: &Path, pages: usize) -> Result<()> {
    say!("  {pages} pages");
    for (file, offset) in journal_pages(data)?.into_iter().take(pages) {
        File::options().write(true).open(file)?.write_all_at(&[0; PAGE_BYTES], offset as u64)?;
    }
    Ok(())
}

/// Each page's file and offset, the newest first.
fn journal_pages(data: &Path) -> Result<Vec<(PathBuf, usize)>> {
    let mut pages = vec![];
    for file in files_in(&data.join("current/journal"))? {
        for (index, page) in fs::read(&file)?.chunks_exact(PAGE_BYTES).enumerate() {
            let number = u64::from_le_bytes(page[8..16].try_into()?);
            pages.push((std::cmp::Reverse(number), file.clone(), index * PAGE_BYTES));
        }
    }
    pages.sort();
    Ok(pages.into_iter().map(|(_, file, offset)| (file, offset)).collect())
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

pub fn flip(path: &Path, offset: u64, rng: &mut Rng) -> Result<()> {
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

/// As a snapshot of the device does: the files that still exist stay the same files. The backup is used up.
fn restore_in_place(backup: &Path, data: &Path) -> Result<()> {
    remove_newer(backup, data)?;
    copy_folder(backup, data)?;
    Ok(fs::remove_dir_all(backup)?)
}

fn remove_newer(backup: &Path, data: &Path) -> Result<()> {
    for entry in fs::read_dir(data)? {
        let entry = entry?;
        let (then, now) = (backup.join(entry.file_name()), entry.path());
        match (then.exists(), now.is_dir()) {
            (true, true) => remove_newer(&then, &now)?,
            (true, false) => {}
            (false, true) => fs::remove_dir_all(now)?,
            (false, false) => fs::remove_file(now)?,
        }
    }
    Ok(())
}

pub fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files: Vec<_> = fs::read_dir(folder)?.flatten().map(|entry| entry.path()).collect();
    files.retain(|file| file.is_file());
    files.sort();
    Ok(files)
}
