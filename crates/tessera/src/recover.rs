//! `tessera range recover`: founding lost ranges anew from the archive.
//!
//! The map says how far a recovery has come, and the archive has all else. So each step first looks whether it is done.
//!
//! ```text
//! close     gives the disks up, and has the other ranges end what they share with the lost ones
//! prepare   drafts the writes that the archive lacks
//! report    shows the operator what that means
//! refound   publishes the draft, and has new replicas load the cut
//! ```

mod close;
mod members;
mod prepare;
mod refound;
mod report;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessera_api::pb::change_request::Change;
use tessera_archive::{Archive, Note, NoteKind};
use tessera_map::{Loss, Map, Refusal, Stage};
use tessera_model::Timestamp;

use crate::backup::{Access, Counts};
use crate::cluster::Cluster;
use crate::common::Common;
use crate::exit::Exit;
use crate::export::draft::Draft;
use crate::output::some_of;

/// For so long a step goes on without progress.
const PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Options {
    /// The nodes whose disks are lost. Every other node must answer
    #[arg(long, value_name = "NAMES", value_delimiter = ',', requires = "report")]
    #[arg(required_unless_present = "accept")]
    lost: Vec<String>,
    /// Where to write the report, as JSON
    #[arg(long, value_name = "FILE", requires = "lost")]
    report: Option<PathBuf>,
    /// The hash of a report
    #[arg(long, value_name = "HASH", value_parser = parse_hash, conflicts_with_all = ["lost", "report"])]
    accept: Option<u128>,
    #[command(flatten)]
    access: Access,
}

fn parse_hash(text: &str) -> Result<u128, &'static str> {
    u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32).ok_or("give the report's 32 hex digits")
}

pub async fn run(cluster: &mut Cluster, options: Options, common: &Common) -> Result<()> {
    if !cluster.map.version().has_recovery() {
        return Err(cluster.refusal("recovering ranges needs `tessera upgrade finalize` first"));
    }
    let url =
        cluster.map.archive().ok_or_else(|| cluster.refusal(Refusal::NoArchive))?.destination.url.clone();
    let (id, access) = (cluster.map.cluster(), options.access.options());
    let archive = Counts::show(move |_| Ok(Archive::open(&url, access)?.of_cluster(id)?)).await?;
    let Some(path) = options.report else {
        return refound::accept(cluster, &archive, options.accept.expect("one of them is required"), common)
            .await;
    };
    let file = Draft::create(&path)?;
    close::close(cluster, &archive, &options.lost).await?;
    close::settle(cluster, &archive).await?;
    let (hash, proposal) = prepare::prepare(cluster, &archive).await?;
    report::write(file, &path, hash, &proposal, common)
}

/// How to go on with the recovery that is under way.
pub fn next_step(map: &Map) -> Option<String> {
    let loss = map.loss()?;
    let names = loss.nodes.iter().filter_map(|&node| Some(&*map.member(node)?.profile.name));
    let lost = format!("--lost {} --report FILE", Vec::from_iter(names).join(","));
    let flags = loss.accepted.map_or(lost, |hash| format!("--accept {hash:032x}"));
    let ranges = some_of(map.lost_ranges().map(|range| range.id));
    Some(format!("ranges {ranges} are being recovered; go on with `tessera range recover {flags}`"))
}

fn loss_of(map: &Map) -> Result<Arc<Loss>> {
    map.loss()
        .cloned()
        .ok_or_else(|| Exit::Refused.because("no range is being recovered; see `tessera status`"))
}

async fn advance(cluster: &mut Cluster, stage: Stage, made: impl Fn(&Map) -> bool) -> Result<()> {
    cluster.change(Change::Recover(encode(&stage).into()), made).await
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it can be encoded")
}

/// Does the work on a thread that may block, and shows its progress.
async fn on_archive<T: Send + 'static>(
    archive: &Archive,
    work: impl FnOnce(&Archive) -> tessera_archive::Result<T> + Send + 'static,
) -> Result<T> {
    let archive = archive.clone();
    Counts::show(move |counts| Ok(work(counts.watch(archive))?)).await
}

/// Returns the note's hash.
async fn keep(archive: &Archive, at: Timestamp, value: &impl Serialize) -> Result<u128> {
    let bytes = encode(value);
    on_archive(archive, move |archive| Ok(archive.put_note(NoteKind::Recovery, at.0, &bytes)?.hash)).await
}

async fn kept<T: DeserializeOwned + Send + 'static>(archive: &Archive, hash: u128) -> Result<T> {
    let read = move |archive: &Archive| {
        let note = archive.notes(NoteKind::Recovery)?.into_iter().find(|note| note.hash == hash);
        let content = note.map(|note: Note| archive.note(note)).transpose()?;
        Ok(content.and_then(|content| postcard::from_bytes(&content).ok()))
    };
    let lack = format!("the archive has no report or evidence {hash:032x} below notes/recovery");
    on_archive(archive, read).await?.ok_or_else(|| Exit::Refused.because(lack))
}
