//! `tessera scan --snapshot`, which prints each page as it comes. After a failure its JSON is left unfinished.

use std::io::Write;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use tessera_api::limits::SCAN_ENTRIES_MAX;
use tessera_client::{Client, Entry, Scan, Snapshot, SnapshotOptions};
use tokio::task::spawn_blocking;

use super::{entry_json, failure_of, push_entry};
use crate::backup::to_stdout;
use crate::common::Common;
use crate::output::note;
use crate::signals;

/// Its output may go to a slow reader.
const LIFETIME: Duration = Duration::from_hours(1);
/// After a signal, the answer to an opening may be on its way. A node gives up only those that it has not answered.
const LAST_ANSWER: Duration = Duration::from_secs(2);

/// The scan comes with the prefix that it was made from, and a suffix.
pub async fn scan(
    client: &Client,
    (prefix, scan, suffix): (Option<Bytes>, Scan, Bytes),
    limit: Option<u32>,
    common: &Common,
) -> Result<()> {
    let options = SnapshotOptions { prefixes: Vec::from_iter(prefix), lifetime: LIFETIME };
    // These would end the command before it has closed the snapshot.
    signals::ignore_strays()?;
    let stop_requested = signals::stop_requested()?;
    let mut interrupted = pin!(async {
        stop_requested.await;
        anyhow!("interrupted, so the list is incomplete")
    });
    let mut opening = pin!(client.snapshot_with(options));
    let snapshot = tokio::select! {
        opened = &mut opening => opened.map_err(|error| failure_of(client, error))?,
        error = &mut interrupted => {
            if let Ok(Ok(snapshot)) = tokio::time::timeout(LAST_ANSWER, opening).await {
                snapshot.close().await;
            }
            return Err(error);
        }
    };
    let printed = tokio::select! {
        printed = print(client, &snapshot, (scan, suffix), limit, common.json) => printed,
        error = interrupted => Err(error),
    };
    snapshot.close().await;
    printed
}

async fn print(
    client: &Client,
    snapshot: &Snapshot,
    (scan, suffix): (Scan, Bytes),
    limit: Option<u32>,
    is_json: bool,
) -> Result<()> {
    let mut pages = snapshot.scan(scan.limit(limit.unwrap_or(u32::MAX).min(SCAN_ENTRIES_MAX))).suffix(suffix);
    let (limit, mut count) = (limit.map_or(usize::MAX, |limit| limit as usize), 0);
    let mut text =
        if is_json { format!(r#"{{"at":"{}","entries":["#, snapshot.at_unix_ns()) } else { String::new() };
    let mut next = pages.next().await;
    while let Some(page) = next.map_err(|error| failure_of(client, error))? {
        let (head, numbers) = (std::mem::take(&mut text), count..limit);
        count += page.len();
        // The next page is fetched meanwhile.
        let printing = spawn_blocking(move || write(&page_text(head, numbers.zip(&page), is_json)));
        next = if count < limit { pages.next().await } else { Ok(None) };
        if !printing.await?? {
            return Ok(());
        }
    }
    let more = count > limit || pages.has_more();
    if is_json {
        write(&format!("{text}],\"more\":{more}}}\n"))?;
    } else if more {
        note("there may be more keys; raise --limit to see them");
    }
    Ok(())
}

/// Each entry comes with its number in the whole list.
fn page_text<'a>(
    mut text: String,
    entries: impl Iterator<Item = (usize, &'a Entry)>,
    is_json: bool,
) -> String {
    for (number, entry) in entries {
        if is_json {
            text.extend([if number > 0 { "," } else { "" }, &entry_json(entry).to_string()]);
        } else {
            push_entry(&mut text, entry);
            text.push('\n');
        }
    }
    text
}

/// Returns whether anyone still reads.
fn write(text: &str) -> Result<bool> {
    let mut is_read = false;
    to_stdout(|stdout| {
        stdout.write_all(text.as_bytes()).and_then(|()| stdout.flush())?;
        is_read = true;
        Ok(())
    })?;
    Ok(is_read)
}
