//! The rows of a running cluster, read by the scans that every build has answered.
//!
//! Each page is a transaction of its own, so the pages make one state only if nothing is written. To be sure of that,
//! all rows are read twice. Both passes may miss a row that comes and goes, so the nodes must have been sent no write either.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use tessera_api::{decode_map, pb};
use tessera_archive::Import;
use tessera_client::{Client, Entry, Options, Pages, Range, Scan};
use tessera_model::{ClusterId, Expiry, Version};
use tessera_node::ArchivedSettings;
use tokio::runtime::Handle;

use super::outcomes;
use super::traffic::Requests;
use crate::backup::Counts;
use crate::certificate;
use crate::cluster::{Cluster, PATIENCE, ask_each};
use crate::data::failure;
use crate::exit::Exit;
use crate::output::{escape, note, some_of};

const RANGES_AT_ONCE: usize = 8;
const PAGE_ROWS: u32 = 4000;

/// It blocks.
pub fn read(
    addresses: &[String],
    cluster: Option<ClusterId>,
    force: bool,
    import: &mut Import,
    counts: &Counts,
) -> Result<()> {
    let (timeout, slow, tls) = (Duration::from_secs(30), Duration::from_secs(2), certificate::tls().cloned());
    let options = Options { timeout, slow, tls, cluster, ..Options::default() };
    let client = Handle::current().block_on(Client::connect_with(addresses, options));
    let client = client.map_err(|error| failure(error, cluster))?;
    let source = Handle::current().block_on(open(addresses))?;
    let (routing, hasher) = (client.routing(), RandomState::new());
    let unquiet = |sign| {
        Exit::Refused.because(format!("{sign}; stop all writers, and run this again. Nothing was written"))
    };

    let requests =
        || source.as_ref().map(|it| Handle::current().block_on(Requests::of(it))).unwrap_or_default();
    let (before, mut reads) = (requests(), 0);
    let first = scan(
        &client,
        &routing.ranges,
        &hasher,
        &mut reads,
        |Entry { key, value, version, expires_unix_ms }| {
            let version = version[..]
                .try_into()
                .ok()
                .map(Version::from_bytes)
                .context("a row's version is malformed")?;
            Ok(import.push(
                counts.add_input(),
                key,
                value,
                version,
                Expiry::from_unix_ms(*expires_unix_ms),
            )?)
        },
    )?;
    let listed = match &source {
        Some(source) => Handle::current().block_on(outcomes::read(&source.map, import, counts))?,
        None => false,
    };
    note("reading all rows again, to be sure that none has changed");
    let second = scan(&client, &routing.ranges, &hasher, &mut reads, |_| {
        counts.add_input();
        Ok(())
    })?;
    if let Some(index) = first.iter().zip(&second).position(|(first, second)| first != second) {
        let start = escape(&routing.ranges[index].start);
        return Err(unquiet(format!("the range from \"{start}\" changed while it was read")));
    }
    let requests = requests().since(&before);
    if requests.may_hide_writes(reads + client.counters().resends) && !force {
        return Err(Exit::Refused.because(
            "another client has used the cluster meanwhile, and these nodes' release cannot tell whether it wrote; \
             stop all writers and readers, or add --force if it only reads. Nothing was written",
        ));
    } else if let Some(name) = requests.written_to() {
        return Err(unquiet(format!("{name} was sent a write while the rows were read")));
    }
    if let Some(mut source) = source {
        let names = source.present().map(|member| &member.profile.name);
        let unwatched = some_of(names.filter(|&name| !requests.has(name)));
        if !unwatched.is_empty() {
            note(format_args!(
                "warning: {unwatched} cannot tell whether they were sent writes, so a row that moved between keys may be missing"
            ));
        }
        match Handle::current().block_on(source.make_current()) {
            Err(doubt) if force => {
                note(format_args!("warning: give the new cluster a new authority, since {doubt}"))
            }
            made => {
                made.context("revocations may be missing, which only --force accepts")?;
                // No node can have dropped an outcome by a later map than this one.
                if listed {
                    import.has_outcomes_since(source.map.has_all_outcomes_since());
                }
            }
        }
        ArchivedSettings::add_to(import, &source.map);
    }
    Ok(())
}

/// The map says who is shut out. `None` if it is of a build from before format 7, which could revoke no client.
async fn open(addresses: &[String]) -> Result<Option<Cluster>> {
    let error = match Cluster::open(addresses).await {
        Ok(cluster) => return Ok(Some(cluster)),
        Err(error) => error,
    };
    let answers = ask_each(addresses, PATIENCE, async |admin| {
        let newest = admin.identify(pb::IdentifyRequest::default()).await?.into_inner().newest_version;
        let status = admin.status(pb::StatusRequest::default()).await?;
        Ok(status.map(|status| newest == 0 && decode_map(&status.map).is_err()))
    });
    if !answers.await.into_iter().flatten().any(|is_old| is_old) {
        return Err(error);
    }
    if certificate::tls().is_some() {
        note("this cluster is too old to tell which nodes it has removed; give the new one a new authority");
    }
    Ok(None)
}

/// Returns the sum of the hashes of each range's rows, and counts its requests.
fn scan(
    client: &Client,
    ranges: &[Range],
    hasher: &RandomState,
    reads: &mut u64,
    mut take: impl FnMut(&Entry) -> Result<()>,
) -> Result<Vec<u64>> {
    let pages_of = |(index, range): (usize, &Range)| {
        let end = ranges.get(index + 1).map_or(&[][..], |next| &next.start);
        let next = move |mut pages: Pages| async move {
            if !pages.has_more() {
                return Ok(None);
            }
            let page = pages.next().await?.unwrap_or_default();
            Ok(Some(((index, page), pages)))
        };
        stream::try_unfold(client.scan(Scan::new(&range.start, end).limit(PAGE_ROWS)), next).boxed()
    };
    let mut pages = stream::iter(ranges.iter().enumerate()).flat_map_unordered(RANGES_AT_ONCE, pages_of);
    let mut sums = vec![0_u64; ranges.len()];
    while let Some((index, page)) =
        Handle::current().block_on(pages.try_next()).map_err(|error| failure(error, None))?
    {
        *reads += 1;
        for entry in &page {
            // A row with a lifetime may go between the passes.
            if entry.expires_unix_ms == 0 {
                sums[index] =
                    sums[index].wrapping_add(hasher.hash_one((&entry.key, &entry.value, &entry.version)));
            }
            take(entry)?;
        }
    }
    Ok(sums)
}
