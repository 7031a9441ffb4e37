//! Has each founder load its ranges, and shows how far they have come.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytesize::ByteSize;
use futures_util::{StreamExt, stream};
use tessera_api::pb;
use tessera_archive::Planned;
use tessera_map::{Map, Restored};
use tessera_model::Span;
use tonic::transport::Channel;
use tonic::{Code, Status};

use super::Restore;
use crate::cluster::{CALLS_AT_ONCE, PATIENCE, ask_on, channel};
use crate::exit::Exit;
use crate::output::{count, note, some_of};
use crate::roll_call::Answer;

/// A short restore ends soon, and a long one costs the nodes few calls.
const PAUSES: std::ops::Range<Duration> = Duration::from_millis(20)..Duration::from_secs(1);
const SHOWN_EVERY: Duration = Duration::from_secs(2);

struct Founder<'a> {
    answer: &'a mut Answer,
    /// The audit log would note the first call of each new one.
    channel: Channel,
    request: pb::LoadRequest,
    /// `None` if the last call had no answer.
    status: Option<pb::LoadResponse>,
    silent_since: Option<Instant>,
}

/// The founders must be in the order of the map's members. Returns once all have said, in one round, that they are done.
pub async fn load(
    restore: &Restore,
    map: &Map,
    founders: &mut [Answer],
    patience: Duration,
) -> Result<Restored> {
    let spans = Vec::from_iter(map.ranges_over(&Span::data()).map(|range| range.span.clone()));
    let mut planned = restore.plan(spans.clone()).await?;
    loop {
        let requests = requests(restore, map, planned.0, &planned.1);
        let founders = founders.iter_mut().zip(requests).map(Founder::new).collect::<Result<_>>()?;
        let Err((name, status)) = follow(founders, patience).await else { return Ok(planned.0) };
        if status.code() == Code::Aborted {
            let anew = restore.plan(spans.clone()).await?;
            if std::mem::replace(&mut planned, anew) != planned {
                continue;
            }
        }
        let exit = exit_of(&status).unwrap_or(Exit::Unreachable);
        return Err(exit.because(format!(
            "{name} cannot load its ranges: {}. No cluster was founded; to resume, run this again with --at {}",
            status.message(),
            restore.at
        )));
    }
}

fn requests(restore: &Restore, map: &Map, cut: Restored, plans: &[Planned]) -> Vec<pb::LoadRequest> {
    let plans = BTreeMap::from_iter(map.ranges().map(|range| range.id).zip(plans));
    let ranges_of = |node| {
        map.held_by(node).filter_map(|range| {
            let Planned { note, fingerprint, .. } = **plans.get(&range.id)?;
            let [start, end, plan] = [&*range.span.start, &range.span.end, &note.hash.to_be_bytes()]
                .map(bytes::Bytes::copy_from_slice);
            Some(pb::RangeToLoad { start, end, plan, fingerprint })
        })
    };
    let request = |node| pb::LoadRequest {
        url: restore.url.clone(),
        source: cut.source.0,
        at: cut.at.0,
        horizon: cut.horizon.0,
        development: map.settings().development,
        ranges: ranges_of(node).collect(),
        cluster_version: map.version().number(),
        // L6: a cluster with longer ticks would find them again. Founders of an older release would keep them.
        gone_until: restore.age.filter(|_| map.version().has_calendar()).unwrap_or_default().0.0,
    };
    map.members().map(|member| request(member.id)).collect()
}

/// `None` if the node may only be restarting.
fn exit_of(status: &Status) -> Option<Exit> {
    match status.code() {
        Code::FailedPrecondition
        | Code::Aborted
        | Code::InvalidArgument
        | Code::Unimplemented
        | Code::ResourceExhausted => Some(Exit::Refused),
        Code::PermissionDenied => Some(Exit::Denied),
        _ => None,
    }
}

/// Fails with a founder's name, and what it has said.
async fn follow(mut founders: Vec<Founder<'_>>, patience: Duration) -> Result<(), (String, Status)> {
    let (began, mut shown_at) = (Instant::now(), Instant::now());
    loop {
        let calls = stream::iter(&mut founders).map(|founder| founder.ask(patience));
        calls
            .buffer_unordered(CALLS_AT_ONCE)
            .collect::<Vec<_>>()
            .await
            .into_iter()
            .collect::<Result<(), _>>()?;
        let is_done = founders.iter().all(Founder::is_done);
        if is_done || shown_at.elapsed() >= SHOWN_EVERY {
            note(progress(&founders, began.elapsed()));
            shown_at = Instant::now();
        }
        if is_done {
            return Ok(());
        }
        tokio::time::sleep((began.elapsed() / 32).clamp(PAUSES.start, PAUSES.end)).await;
    }
}

impl<'a> Founder<'a> {
    fn new((answer, request): (&'a mut Answer, pb::LoadRequest)) -> Result<Self> {
        Ok(Self { channel: channel(&answer.address)?, answer, request, status: None, silent_since: None })
    }

    async fn ask(&mut self, patience: Duration) -> Result<(), (String, Status)> {
        let request = self.request.clone();
        match ask_on(self.channel.clone(), PATIENCE, async |admin| admin.load(request).await).await {
            Ok(status) => {
                (self.answer.token, self.status, self.silent_since) =
                    (Some(status.candidate_token), Some(status), None)
            }
            Err(status)
                if exit_of(&status).is_some()
                    || self.silent_since.get_or_insert_with(Instant::now).elapsed() > patience =>
            {
                return Err((self.answer.profile.name.clone(), status));
            }
            Err(_) => self.status = None,
        }
        Ok(())
    }

    fn is_done(&self) -> bool {
        self.status.is_some_and(|status| status.ranges == self.request.ranges.len() as u64)
    }
}

fn progress(founders: &[Founder], elapsed: Duration) -> String {
    let sum =
        |figure: fn(pb::LoadResponse) -> u64| founders.iter().filter_map(|it| it.status).map(figure).sum();
    let (loaded, bytes): (u64, u64) = (sum(|it| it.ranges), sum(|it| it.bytes));
    let all = count(founders.iter().map(|it| it.request.ranges.len()).sum(), "replica");
    let mut words = format!("loaded {loaded} of {all}, {} in {:.1}s", ByteSize(bytes), elapsed.as_secs_f64());
    for (is_silent, what) in [(false, "waiting for"), (true, "no answer from")] {
        let some = founders.iter().filter(|it| !it.is_done() && it.status.is_none() == is_silent);
        let names = Vec::from_iter(some.map(|it| &it.answer.profile.name));
        if !names.is_empty() {
            words += &format!("; {what} {}", some_of(names));
        }
    }
    words
}
