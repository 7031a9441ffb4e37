//! A client that opens one snapshot after another all through a round, and reads each page through any node.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use tessera_api::{pb, trusted_code};
use tessera_check::{Page, Snapshot};
use tessera_model::{Key, Span, Timestamp};
use tokio::time::{sleep, timeout};
use tonic::{Code, Response, Status};

use crate::clients::Clients;
use crate::cluster::MOMENT;
use crate::wire;

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A page is asked of so many nodes before the snapshot is given up.
const TRIES_MAX: usize = 5;
/// Long enough for moves and faults to come between two scans.
const PAUSE_MAX_MS: u64 = 1500;

impl Clients {
    pub async fn read_snapshots_during<T>(&self, storm: impl Future<Output = T>) -> T {
        tokio::select! {
            end = storm => end,
            never = self.read_snapshots() => match never {},
        }
    }

    async fn read_snapshots(&self) -> Infallible {
        loop {
            let end = self.read_snapshot().await.map_or_else(describe, |()| "read whole");
            self.cluster.tally.add("snapshots", end);
            sleep(MOMENT).await;
        }
    }

    async fn read_snapshot(&self) -> Result<(), Status> {
        // Earlier rounds have left balances of their own beside the groups.
        let mut spans = Vec::from_iter(self.balances().iter().map(|key| Span::only(key)));
        spans.extend([self.keys.span(), self.keys.span()]);
        let prefixes = vec![Bytes::copy_from_slice(self.keys.prefix.as_bytes())];
        let (start, request) =
            (self.elapsed(), pb::OpenSnapshotRequest { prefixes, lifetime_ms: 20_000, ..Default::default() });
        let opened = answer(self.any_node().snapshots.clone().open(request)).await?;
        let number = self.record(|history| {
            history.snapshots.push(Snapshot {
                start,
                end: self.elapsed(),
                at: Timestamp(opened.at_unix_ns),
                spans: vec![Span::data()],
                pages: vec![],
            });
            history.snapshots.len() - 1
        });
        let mut read = Ok(());
        while let Some(span) = spans.pop().filter(|_| read.is_ok()) {
            let is_first = span == self.keys.span() && spans.last() == Some(&span);
            let suffix =
                if is_first { fastrand::choice(["", "/account", "r"]).unwrap_or_default() } else { "" };
            read = self.scan(number, &opened.snapshot, span, suffix).await;
            if is_first {
                sleep(Duration::from_millis(fastrand::u64(..PAUSE_MAX_MS))).await;
            }
        }
        _ = answer(
            self.any_node()
                .snapshots
                .clone()
                .close(pb::CloseSnapshotRequest { snapshot: opened.snapshot, opening: None }),
        )
        .await;
        read
    }

    async fn scan(
        &self,
        number: usize,
        name: &Bytes,
        mut span: Span,
        suffix: &'static str,
    ) -> Result<(), Status> {
        let (reverse, limit) = (fastrand::bool(), fastrand::choice([0, 50, 1000]).unwrap_or_default());
        while !span.is_empty() {
            let [start, end] = [&span.start, &span.end].map(|key| Bytes::copy_from_slice(key));
            let scan = Some(pb::Scan { start, end, limit, reverse });
            let request = pb::ReadSnapshotRequest { snapshot: name.clone(), scan, suffix: suffix.into() };
            let pb::ReadSnapshotResponse { entries, rest } = self.page(request).await?;
            let rest = rest.map(|rest| Span::from(Key::new(rest.start)..Key::new(rest.end)));
            let rest = rest.unwrap_or_else(|| Span::from(span.end.clone()..span.end.clone()));
            let covered = span.without(&rest).next().expect("a page makes progress");
            let entries = wire::result(&pb::OperationResult { entries, more: false }).entries.to_vec();
            let page = Page { span: covered, suffix: Key::new(suffix), reverse, entries };
            self.record(|history| history.snapshots[number].pages.push(page));
            span = rest;
        }
        Ok(())
    }

    async fn page(&self, request: pb::ReadSnapshotRequest) -> Result<pb::ReadSnapshotResponse, Status> {
        for _ in 1..TRIES_MAX {
            match answer(self.any_node().snapshots.clone().read(request.clone())).await {
                Err(status) if trusted_code(&status) != Code::OutOfRange => {}
                end => return end,
            }
        }
        answer(self.any_node().snapshots.clone().read(request)).await
    }
}

async fn answer<T>(call: impl Future<Output = Result<Response<T>, Status>>) -> Result<T, Status> {
    let answer =
        timeout(CALL_TIMEOUT, call).await.map_err(|_| Status::deadline_exceeded("no answer came"))?;
    answer.map(Response::into_inner)
}

fn describe(status: Status) -> &'static str {
    match trusted_code(&status) {
        Code::OutOfRange => "lost",
        Code::InvalidArgument => panic!("a request about a snapshot was refused as malformed: {status}"),
        _ => "unanswered",
    }
}
