//! The outcomes of a running cluster, page by page as a majority of each range holds them.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tessera_api::pb;
use tessera_archive::Import;
use tessera_map::{Map, Range};
use tessera_model::{Key, RequestId, Span, Uuid};
use tonic::transport::Channel;
use tonic::{Code, Status};

use crate::backup::Counts;
use crate::cluster::{PATIENCE, ask_on, channel};
use crate::exit::Exit;
use crate::output::note;

const RANGES_AT_ONCE_MAX: usize = 64;
/// For one page.
const BUSY_PATIENCE: Duration = Duration::from_secs(30);
/// Once every voter has been asked.
const PAUSE: Duration = Duration::from_millis(5);

/// Returns whether it has them all, which it has unless the nodes' release cannot list them.
pub async fn read(map: &Map, import: &mut Import, counts: &Counts) -> Result<bool> {
    let import = RefCell::new(import);
    let take = |pb::ListedOutcome { home_key, uuid, record }| {
        let uuid = Uuid(uuid[..].try_into().context("an outcome's id is malformed")?);
        counts.add_input();
        Ok(import.borrow_mut().push_outcome(&RequestId { home: Key::new(home_key), uuid }, &record)?)
    };
    let ranges = stream::iter(map.ranges_over(&Span::data())).map(|range| list(map, range, &take));
    // A node compares one page at a time.
    let at_once = map.members().count().min(RANGES_AT_ONCE_MAX);
    let is_whole = ranges.buffer_unordered(at_once).try_all(async |is_listed| is_listed).await?;
    if !is_whole {
        note("these nodes' release cannot list the outcomes");
    }
    Ok(is_whole)
}

async fn list(map: &Map, range: &Range, take: impl Fn(pb::ListedOutcome) -> Result<()>) -> Result<bool> {
    let voters = range.replicas().iter().filter_map(|&node| map.member(node));
    let mut voters = voters.map(|it| channel(&it.profile.client_address)).collect::<Result<Vec<_>, _>>()?;
    let mut rest = range.span.listing();
    while !rest.is_empty() {
        let page = match next_page(&mut voters, &rest).await {
            Ok(page) => page,
            Err(status) if status.code() == Code::Unimplemented => return Ok(false),
            Err(status) => {
                let exit =
                    if status.code() == Code::PermissionDenied { Exit::Denied } else { Exit::Unreachable };
                let why = status.message();
                return Err(exit.because(format!("the outcomes of range {} cannot be read: {why}", range.id)));
            }
        };
        page.outcomes.into_iter().try_for_each(&take)?;
        rest.start = Key::new(page.end);
    }
    Ok(true)
}

/// Leaves the voter that has answered in front.
async fn next_page(voters: &mut [Channel], rest: &Span) -> Result<pb::ListOutcomesResponse, Status> {
    let [start, end] = [&rest.start[..], &rest.end].map(Bytes::copy_from_slice);
    let (request, began) = (pb::ListOutcomesRequest { start, end }, Instant::now());
    loop {
        let mut refusals = vec![];
        for _ in 0..voters.len() {
            match ask_on(voters[0].clone(), PATIENCE, async |admin| {
                admin.list_outcomes(request.clone()).await
            })
            .await
            {
                Ok(page) => return Ok(page),
                Err(status) => refusals.push(status),
            }
            voters.rotate_left(1);
        }
        let is_lasting =
            |status: &Status| matches!(status.code(), Code::Unimplemented | Code::PermissionDenied);
        let telling = refusals.into_iter().max_by_key(is_lasting);
        if let Some(status) = telling.filter(|status| is_lasting(status) || began.elapsed() > BUSY_PATIENCE) {
            return Err(status);
        }
        tokio::time::sleep(PAUSE).await;
    }
}
