//! `tessera backup doubted`: what an operator does about writes that may be false.

use std::io::Write;

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use tessera_archive::{Doubted, DoubtedGap};

use super::{Source, to_stdout};
use crate::common::Common;
use crate::exit::{self, Exit};
use crate::feed::spell;
use crate::output::some_of;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// Print the doubted transactions, as the feed would
    #[arg(long, group = "action")]
    writes: bool,
    /// Fill the gaps with them. Feeds and restores then take them for true
    #[arg(long, group = "action")]
    accept: bool,
    /// Delete them, and keep the gaps
    #[arg(long, group = "action")]
    discard: bool,
}

pub async fn run(Args { source, writes, accept, discard }: Args, common: &Common) -> Result<()> {
    if writes {
        return source.read(|archive, _| print_writes(&archive.doubted()?)).await;
    }
    let work = source.read(move |archive, _| {
        let doubted = archive.doubted()?;
        let gaps = doubted.gaps();
        if accept || discard {
            if gaps.is_empty() {
                return Err(Exit::Refused.because("no gap of the archive has doubted writes"));
            }
            // This compares the nodes' slices, which must not count as a change.
            accept.then(|| doubted.transactions().map(drop)).transpose()?;
            exit::note_change();
            if accept { doubted.accept() } else { doubted.discard() }?;
        }
        Ok(gaps)
    });
    let gaps = work.await?;
    let outcome = match (accept, discard) {
        (true, _) => {
            "They are accepted. Run `tessera backup verify`, and follow the feed again after its last cursor."
        }
        (_, true) => "They are deleted, and the gaps stay.",
        _ if gaps.is_empty() => "No gap of the archive has doubted writes.",
        _ => {
            "A removed node may have forged them, or their replica had a wrong row. Compare --writes with your own records, and then give --accept or --discard."
        }
    };
    let lines = Vec::from_iter(gaps.iter().map(in_words).chain([outcome.into()]));
    let in_json =
        json!({"gaps": Value::from_iter(gaps.iter().map(in_json)), "accepted": accept, "discarded": discard});
    common.print(in_json, lines.join("\n"));
    Ok(())
}

fn print_writes(doubted: &Doubted) -> Result<()> {
    let (transactions, mut line) = (doubted.transactions()?, String::new());
    to_stdout(|stdout| {
        for transaction in transactions {
            spell(&mut line, &transaction?)?;
            stdout.write_all(line.as_bytes())?;
        }
        Ok(())
    })
}

fn in_words(DoubtedGap { region, writers, is_whole }: &DoubtedGap) -> String {
    let (share, writers) =
        (if *is_whole { "all" } else { "part" }, writers.iter().map(|node| format!("node {node}")));
    format!("Doubted writes from {} cover {share} of the gap in {region}.", some_of(writers))
}

fn in_json(DoubtedGap { region, writers, is_whole }: &DoubtedGap) -> Value {
    json!({
        "start": BASE64_STANDARD.encode(&*region.span.start),
        "end": BASE64_STANDARD.encode(&*region.span.end),
        "from": region.times.start.to_string(),
        "to": region.times.end.to_string(),
        "nodes": Value::from_iter(writers.iter().map(|node| node.0)),
        "whole": is_whole,
    })
}
