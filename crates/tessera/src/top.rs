//! `tessera top`: who asks for most, and for which keys.
//!
//! A node counts the requests that clients send to it, so all are asked, and their figures are added up.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use futures_util::{StreamExt, stream};
use tessera_access::Privilege;
use tessera_api::pb::{Measure, TopRequest, TopResponse};
use tessera_console::top::{CallerRow, KeyRow, Rates, SpanRow, Top};
use tonic::{Code, Status};

use crate::certificate;
use crate::cluster::{CALLS_AT_ONCE, Cluster, ask};
use crate::common::Common;
use crate::exit::Exit;
use crate::output::{count, note, some_of};

/// Longer than other surveys wait, since the busiest node is the one that matters.
const PATIENCE: Duration = Duration::from_secs(2);

/// By the nodes' names.
type Answers = BTreeMap<String, Result<TopResponse, Status>>;

/// Show the callers, keys and scans that have lately put most load on the cluster
///
/// The figures are estimates for the last five to ten seconds, and include requests that were refused as overload. A
/// caller is the name in a certificate, or without TLS an IP address. Rows are the keys that requests name and those that
/// scans return, and bytes are those of the keys and values.
///
/// FROM is one of a caller's busier connections, whose process `ss -tp` finds on that machine. Scans that run towards the
/// same key share a line. A busy node counts every scan, but only a sample of the other requests, so a key or caller with a
/// hundredth of them is usually right to within a tenth. Nodes that do not answer within two seconds are named and left
/// out.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tessera top
  tessera top --by caller --sort bytes
  tessera top --by key --limit 30 --json")]
pub struct Args {
    /// Show only this [default: all that the certificate may see]
    #[arg(long)]
    by: Option<By>,
    /// The figure to rank by
    #[arg(long, default_value = "rows")]
    sort: Sort,
    /// The most lines of each table
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=100))]
    limit: u32,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum By {
    Caller,
    /// Single keys, and the spans of scans
    Key,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Sort {
    Requests,
    Rows,
    Bytes,
}

pub async fn run(Args { by, sort, limit }: Args, common: &Common) -> Result<()> {
    certificate::require(if by == Some(By::Key) { Privilege::Inspect } else { Privilege::Watch })?;
    let order = match sort {
        Sort::Requests => Measure::Requests,
        Sort::Rows => Measure::Rows,
        Sort::Bytes => Measure::Bytes,
    };
    // Making sure of the map first would take a second call to every node.
    let (mut cluster, request) = (Cluster::open(&common.addr).await?, Top::request(order, limit));
    let mut answers = Answers::new();
    ask_the_rest(&cluster, request, &mut answers).await;
    if answers.values().flatten().any(|answer| answer.epoch > cluster.map.epoch().0) {
        cluster.catch_up().await;
        answers.retain(|name, answer| answer.is_ok() && cluster.map.member_named(name).is_some());
        ask_the_rest(&cluster, request, &mut answers).await;
    }
    let older =
        answers.iter().filter(|(_, it)| it.as_ref().is_err_and(|it| it.code() == Code::Unimplemented));
    let older = Vec::from_iter(older.map(|(name, _)| name));

    let mut top = Top::of(answers.iter().map(|(name, it)| (&**name, it.clone().ok())), order, limit);
    let unreached = Vec::from_iter(top.silent.iter().filter(|name| !older.contains(name)));
    if !unreached.is_empty() {
        note(format_args!("no answer from {}, whose requests are left out", some_of(unreached)));
    }
    if !older.is_empty() {
        note(format_args!("an older release, which counts nothing, runs on {}", some_of(older)));
    }
    if top.nodes == 0 {
        return Err(Exit::Unreachable.because("no node gave its figures"));
    }
    if by == Some(By::Key) {
        top.callers = None;
    } else if by == Some(By::Caller) || certificate::require(Privilege::Inspect).is_err() {
        top = top.without_keys();
    }
    common.print(serde_json::to_value(&top)?, text(&top));
    Ok(())
}

async fn ask_the_rest(cluster: &Cluster, request: TopRequest, answers: &mut Answers) {
    let unasked = cluster.present().filter(|member| !answers.contains_key(&member.profile.name));
    let calls = stream::iter(unasked).map(async |member| {
        let answer = ask(&cluster.address_of(member), PATIENCE, async |admin| admin.top(request).await).await;
        (member.profile.name.clone(), answer)
    });
    let more: Vec<_> = calls.buffer_unordered(CALLS_AT_ONCE).collect().await;
    answers.extend(more);
}

fn text(Top { total, callers, keys, spans, nodes, silent }: &Top) -> String {
    let [requests, writes, scans, rows, bytes] = figures(total);
    let part = if silent.is_empty() { String::new() } else { format!("{nodes} of ") };
    let nodes = count(nodes + silent.len(), "node");
    let mut text = format!(
        "Each second, on {part}{nodes}: {requests} requests, {writes} writes, {scans} scans, {rows} rows, {bytes}\n"
    );
    let name = |caller: &Option<String>| caller.clone().unwrap_or_else(|| "several".into());
    text += &table("CALLER\tREQUESTS/S\tWRITES/S\tSCANS/S\tROWS/S\tBYTES/S\tFROM", callers, |row| {
        let CallerRow { caller, from, per_second } = row;
        format!("{caller}\t{}\t{from}", figures(per_second).join("\t"))
    });
    text += &table("KEY\tREQUESTS/S\tWRITES/S\tBYTES/S\tMAIN CALLER", keys, |row| {
        let KeyRow { key, main_caller, per_second } = row;
        let [requests, writes, _, _, bytes] = figures(per_second);
        format!("{key}\t{requests}\t{writes}\t{bytes}\t{}", name(main_caller))
    });
    text + &table("SPAN\tSCANS/S\tROWS/S\tBYTES/S\tMAIN CALLER", spans, |row| {
        let SpanRow { start, end, reverse, main_caller, per_second } = row;
        let [_, _, scans, rows, bytes] = figures(per_second);
        let span = crate::trace::span_in_words(start, end.as_deref());
        format!(
            "{span}{}\t{scans}\t{rows}\t{bytes}\t{}",
            if *reverse { ", in reverse" } else { "" },
            name(main_caller)
        )
    })
}

fn table<T>(head: &str, rows: &Option<Vec<T>>, line: impl Fn(&T) -> String) -> String {
    let lines = String::from_iter(rows.iter().flatten().map(|row| line(row) + "\n"));
    if lines.is_empty() { lines } else { format!("\n{head}\n{lines}") }
}

fn figures(&Rates { requests, writes, scans, rows, bytes }: &Rates) -> [String; 5] {
    let figure = |rate: f64| format!("{rate:.*}", usize::from(rate > 0.0 && rate < 10.0));
    [
        figure(requests),
        figure(writes),
        figure(scans),
        figure(rows),
        ByteSize(bytes.round() as u64).to_string(),
    ]
}
