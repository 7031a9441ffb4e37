//! Whether a command's map is current. The first node to answer may be cut off, and have any older one.
//!
//! A map is current if a majority of its system range has no newer one. The command asks those replicas itself. If it cannot
//! reach them, it has a node read that range, since no node reads an answer under an older map than its sender's.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::select_ok;
use futures_util::{StreamExt, stream};
use tessera_api::{decode_map, pb};
use tessera_map::Map;
use tessera_model::{Epoch, Span};
use tokio::time::sleep;
use tonic::transport::Channel;
use tonic::{Response, Status};

use super::{Admin, CALLS_AT_ONCE, CHANGE, Cluster, HEAD_START, PATIENCE, ask_on, channel, gateway, invalid};
use crate::certificate;
use crate::exit::Exit;
use crate::output::note;

impl Cluster {
    /// For a command that changes the map, or whose success rests on it.
    pub async fn current(addresses: &[String]) -> Result<Self> {
        Self::current_without(addresses, None).await
    }

    /// The same, but a node whose key may be stolen gets no chance to forge the map.
    pub async fn current_without(addresses: &[String], distrusted: Option<String>) -> Result<Self> {
        let mut cluster = Self { distrusted, ..Self::open(addresses).await? };
        cluster.make_current().await?;
        Ok(cluster)
    }

    /// For a command that must work in an outage too. It warns if its map may be old.
    pub async fn newest(addresses: &[String]) -> Result<Self> {
        let mut cluster = Self::open(addresses).await?;
        cluster.catch_up().await;
        cluster.doubt().inspect(|doubt| note(format_args!("warning: {doubt}")));
        Ok(cluster)
    }

    /// Why the map may be old.
    pub fn doubt(&self) -> Option<String> {
        let epoch = self.map.epoch();
        (!self.is_current)
            .then(|| format!("the nodes that answer are too few to tell whether epoch {epoch} is the newest"))
    }

    /// For a reason that the map gives.
    pub fn refusal(&self, reason: impl std::fmt::Display) -> anyhow::Error {
        match self.doubt() {
            None => Exit::Refused.because(reason),
            Some(doubt) => Exit::Unreachable.because(format!("{doubt}. In that epoch, {reason}")),
        }
    }

    /// Goes on to a map that has every change made before this call.
    pub async fn make_current(&mut self) -> Result<()> {
        let began = Instant::now();
        self.catch_up().await;
        while let Some(doubt) = self.doubt() {
            if began.elapsed() > CHANGE {
                return Err(Exit::Unreachable.because(format!("{doubt}; see `tessera status`")));
            }
            self.is_current = self.read_through_a_seed().await || self.ask_all_for_maps(PATIENCE).await;
            sleep(HEAD_START).await;
        }
        Ok(())
    }

    /// Goes on to the newest map that any node gives promptly.
    pub async fn catch_up(&mut self) {
        self.is_current = self.ask_all_for_maps(self.short_patience()).await;
    }

    /// Returns whether the map is then current. No address is asked twice, since a busy cluster always has a newer map.
    async fn ask_all_for_maps(&mut self, limit: Duration) -> bool {
        let (mut asked, mut answered) = (BTreeSet::new(), BTreeSet::new());
        loop {
            let unasked = Vec::from_iter(self.addresses().into_iter().filter(|it| asked.insert(it.clone())));
            if unasked.is_empty() {
                let address_of = |node| self.map.member(node).map(|member| &*member.profile.client_address);
                let has_answered = |node| address_of(node).is_some_and(|address| answered.contains(address));
                return self.map.system_range().generations().all(|open| open.quorum(has_answered));
            }
            let request = pb::StatusRequest { known_epoch: self.map.epoch().0, wait_ms: 0 };
            let calls = stream::iter(unasked)
                .map(|address| self.ask_for_map(address, limit, async |admin| admin.status(request).await));
            let answers: Vec<_> = calls.buffered(CALLS_AT_ONCE).collect().await;
            for answer in answers.into_iter().flatten() {
                answered.insert(answer.address.clone());
                self.adopt(answer, self.map.epoch().next());
            }
        }
    }

    /// Returns whether the map is then current. It takes an admin's certificate.
    async fn read_through_a_seed(&mut self) -> bool {
        let calls = self
            .seeds
            .iter()
            .map(|seed| Box::pin(self.ask_for_map(seed.clone(), PATIENCE, map_after_a_read)));
        let Ok(answer) = select_ok(calls).await.map(|(answer, _)| answer) else { return false };
        self.adopt(answer, self.map.epoch())
    }

    /// A seed gets a new connection each time, since it may be a balancer whose last one led to a node that is cut off.
    async fn ask_for_map(
        &self,
        address: String,
        limit: Duration,
        call: impl AsyncFnOnce(&mut Admin) -> Result<Response<pb::StatusResponse>, Status>,
    ) -> Result<Answer, Status> {
        let channel = match self.seeds.contains(&address) {
            true => tessera_client::channel_via(gateway().clone().unzip().1, &address, certificate::tls()),
            false => channel(&address),
        };
        let channel = channel.map_err(invalid)?;
        let status = ask_on(channel.clone(), limit, call).await?;
        Ok(Answer { address, channel, status })
    }

    /// Goes on through the node that gave this answer, if its map is as new as that.
    fn adopt(&mut self, Answer { address, channel, status }: Answer, oldest: Epoch) -> bool {
        let map = (status.epoch >= oldest.0).then(|| decode_map(&status.map).ok()).flatten();
        let Some(map) = map.filter(|map: &Map| self.may_lead_to(map)) else { return false };
        if self.seeds.contains(&address) {
            *gateway() = Some((address.clone(), channel));
        }
        (self.address, self.map) = (address, map);
        true
    }
}

struct Answer {
    address: String,
    channel: Channel,
    status: pb::StatusResponse,
}

/// A comparison is the one read of the system range that every release offers.
pub async fn map_after_a_read(admin: &mut Admin) -> Result<Response<pb::StatusResponse>, Status> {
    let Span { start, end } = Span::only(&Span::system().start);
    let page =
        admin.compare(pb::CompareRequest { start: start.to_vec().into(), end: end.to_vec().into() }).await?;
    if !page.get_ref().replicas.iter().any(|replica| replica.finding() == pb::Finding::Sound) {
        return Err(Status::unavailable("no majority of the system range answers"));
    }
    admin.status(pb::StatusRequest::default()).await
}
