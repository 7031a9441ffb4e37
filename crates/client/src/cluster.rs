//! The rare calls, for maps, outcomes and snapshots. They are unary, and raced across nodes one after another.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tessera_api::pb;
use tessera_api::pb::store_client::StoreClient;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;
use tonic::transport::Channel;
use tonic::{Response, Status};

use crate::{Cause, ClusterChannel, ClusterId, Error, Options, RequestId, Routing, connect};

/// How many nodes of the map are asked for the next one, besides the seeds.
const INFORMANTS: usize = 4;
const CHANNELS_MAX: usize = 2048;
const REFRESH_PAUSE_MIN: Duration = Duration::from_millis(20);
const REFRESH_PAUSE_MAX: Duration = Duration::from_secs(1);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);
/// For how long other calls join a new connection. Later ones make their own, which a balancer may lead to another node.
const NEW_FOR: Duration = Duration::from_secs(1);
/// A landmark is asked so often in a row, so that distance counts for more than the making of its connection.
const LANDMARK_CALLS: usize = 3;
const LANDMARK_PATIENCE: Duration = Duration::from_secs(1);

/// Each asks for a newer map, and may name a node that has one.
pub(crate) type Hints = mpsc::Sender<Option<Arc<str>>>;

/// The address of the node that gave the last answer.
pub(crate) type LastNode = Mutex<Option<Arc<str>>>;

/// An address, and how often it comes earlier in a list.
type Place = (Arc<str>, usize);

pub(crate) struct Cluster {
    pub seeds: Vec<Arc<str>>,
    pub options: Options,
    pub routing: watch::Sender<Arc<Routing>>,
    /// The one that was asked for, or else found to be the nearest.
    region: OnceLock<String>,
    /// Those that gave the last answer from their address.
    channels: Mutex<HashMap<Arc<str>, Channel>>,
    /// Those that calls are trying out, and when each was made.
    trials: Mutex<HashMap<Place, (Weak<Channel>, Instant)>>,
    /// Picks the informants, so that each client keeps to a few nodes, and not all to the same.
    lot: usize,
}

impl Cluster {
    pub fn new(seeds: Vec<Arc<str>>, options: Options) -> Self {
        let listed = seeds.iter().flat_map(|list| list.split(',')).filter(|seed| !seed.trim().is_empty());
        Self {
            seeds: listed.map(|seed| connect::tidy(seed).map_or(seed.into(), Arc::from)).collect(),
            region: options
                .region
                .clone()
                .filter(|it| !it.is_empty())
                .map(OnceLock::from)
                .unwrap_or_default(),
            options,
            routing: watch::Sender::default(),
            channels: Mutex::default(),
            trials: Mutex::default(),
            lot: fastrand::usize(..),
        }
    }

    pub fn routing(&self) -> Arc<Routing> {
        self.routing.borrow().clone()
    }

    /// The cluster that was asked for, or else the one whose map came first.
    fn id(&self) -> Option<ClusterId> {
        let routing = self.routing.borrow();
        self.options.cluster.or((!routing.ranges.is_empty()).then_some(routing.cluster))
    }

    /// Asks for a newer map, first from the node that is said to have one.
    pub async fn refresh(&self, hint: Option<Arc<str>>) -> Result<(), Error> {
        let mut response = self.ask_for_map(hint).await?;
        if self.region.get().is_none()
            && self.id().is_none_or(|id| id.0 == response.cluster)
            && let Some(nearest) = self.nearest_landmark(&response).await
        {
            _ = self.region.set(nearest.region.clone());
            response = self.ask_for_map(Some(nearest.client_address.as_str().into())).await?;
        }
        if let Some(routing) = Routing::new(response, self.region.get().map_or("", String::as_str))
            && self.id().is_none_or(|id| id == routing.cluster)
        {
            self.routing.send_if_modified(|known| {
                let newer = routing.epoch > known.epoch;
                if newer {
                    *known = Arc::new(routing);
                }
                newer
            });
        }
        Ok(())
    }

    async fn ask_for_map(&self, hint: Option<Arc<str>>) -> Result<pb::RoutingResponse, Error> {
        let known = self.routing();
        let informants = self.informants(&known);
        let addresses: Vec<_> = hint.into_iter().chain(informants).chain(self.seeds_in_turn()).collect();
        let region = self.region.get().cloned().unwrap_or_default();
        let request = &pb::RoutingRequest { known_epoch: known.epoch.0, region };
        let ask = |channel| async move { connect::admin_over(channel).routing(request.clone()).await };
        let (patience, deadline) = (2 * self.options.slow, Instant::now() + self.options.timeout);
        self.race(&addresses, patience, deadline, ask).await.map(|(_, map)| map)
    }

    async fn nearest_landmark<'a>(&self, map: &'a pb::RoutingResponse) -> Option<&'a pb::NodeRoute> {
        let call = async |node: &'a pb::NodeRoute| {
            let channel = connect::channel(&node.client_address, self.options.tls.as_ref()).ok()?;
            let mut admin = connect::admin_on(Some(ClusterId(map.cluster)), channel.clone());
            for _ in 0..LANDMARK_CALLS {
                admin
                    .routing(pb::RoutingRequest { known_epoch: u64::MAX, ..Default::default() })
                    .await
                    .ok()?;
            }
            self.keep(&node.client_address.as_str().into(), channel);
            Some(node)
        };
        let mut calls = FuturesUnordered::new();
        for &node in &map.landmarks {
            calls.extend(map.nodes.get(node as usize).map(call));
        }
        let mut answered = calls.filter_map(std::future::ready);
        tokio::time::timeout(LANDMARK_PATIENCE.min(self.options.timeout), answered.next()).await.ok()?
    }

    /// Refreshes on each hint, and rests for longer the larger the map is.
    pub async fn follow(self: Arc<Self>, mut hints: mpsc::Receiver<Option<Arc<str>>>) {
        while let Some(hint) = hints.recv().await {
            let began = Instant::now();
            // A stale map costs only time, and the next answer brings another hint.
            let _ = self.refresh(hint).await;
            sleep((10 * began.elapsed()).clamp(REFRESH_PAUSE_MIN, REFRESH_PAUSE_MAX)).await;
        }
    }

    pub async fn outcome(
        &self,
        id: &RequestId,
        peek: bool,
        hints: &Hints,
        deadline: Instant,
    ) -> Result<Option<pb::Outcome>, Error> {
        let request = &pb::GetOutcomeRequest { id: Some(id.into()), peek };
        let ask = |channel| {
            // The answer will not tell whether there is a newer map.
            let _ = hints.try_send(None);
            async move { StoreClient::new(channel).get_outcome(request.clone()).await }
        };
        let (home, patience) = (Some(&id.home_key[..]), 2 * self.options.slow);
        Ok(self.ask_near(home, &LastNode::default(), patience, deadline, ask).await?.outcome)
    }

    /// Asks the `last` node, the replicas of the key, and then any, until one answers or rejects the call. The next is asked
    /// too after `patience`.
    pub async fn ask_near<T, F>(
        &self,
        key: Option<&[u8]>,
        last: &LastNode,
        patience: Duration,
        deadline: Instant,
        ask: impl Fn(ClusterChannel) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let mut pause = self.options.slow;
        loop {
            let routing = self.routing();
            let range = key.map_or(self.lot % routing.ranges.len(), |key| routing.range_of(key));
            let replicas =
                routing.ranges[range].replicas.iter().map(|&node| routing.nodes[node].address.clone());
            let first = last.lock().clone();
            let others = replicas.filter(|address| Some(address) != first.as_ref());
            // A malformed address is a rejection, which would say that the transaction applied nothing.
            let is_valid = |address: &Arc<str>| connect::tidy(address).is_ok();
            let addresses: Vec<_> = (first.clone().into_iter().chain(others))
                .chain(self.seeds_in_turn())
                .chain(self.informants(&routing))
                .filter(is_valid)
                .collect();
            match self.race(&addresses, patience, deadline, &ask).await {
                Err(Error::NotApplied(_)) if Instant::now() + pause < deadline => sleep(pause).await,
                Err(error) => return Err(error),
                Ok((address, answer)) => {
                    *last.lock() = Some(address);
                    return Ok(answer);
                }
            }
            pause = RETRY_PAUSE_MAX.min(2 * pause);
        }
    }

    fn informants(&self, known: &Routing) -> Vec<Arc<str>> {
        let stride = (known.nodes.len() / INFORMANTS).max(1);
        let spread = known.nodes.iter().skip(self.lot % stride).step_by(stride);
        let mut informants: Vec<_> = spread.take(INFORMANTS).map(|node| node.address.clone()).collect();
        fastrand::shuffle(&mut informants);
        informants
    }

    fn seeds_in_turn(&self) -> impl Iterator<Item = Arc<str>> {
        std::iter::repeat_n(&self.seeds, connect::CONNECTIONS_PER_BALANCER).flatten().cloned()
    }

    /// Asks each node once, going on to the next when one fails or is slow. The first answer wins.
    /// An address that is listed again is asked on a new connection.
    async fn race<T, F>(
        &self,
        addresses: &[Arc<str>],
        patience: Duration,
        deadline: Instant,
        ask: impl Fn(ClusterChannel) -> F,
    ) -> Result<(Arc<str>, T), Error>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let mut untried = addresses.iter().enumerate();
        let mut open = FuturesUnordered::new();
        let mut error = Error::NotApplied(Cause::Silence);
        while Instant::now() < deadline {
            if let Some((index, address)) = untried.next() {
                let earlier = addresses[..index].iter().filter(|it| *it == address).count();
                let known = self.channels.lock().get(address).cloned();
                let channel = match known.filter(|_| earlier == 0) {
                    Some(channel) => Arc::new(channel),
                    None => self.new_channel((address.clone(), earlier))?,
                };
                let call = ask(connect::naming(self.id(), Channel::clone(&channel)));
                open.push(async move {
                    let answer = call.await.inspect(|_| self.keep(address, Channel::clone(&channel)));
                    answer
                        .map(|it| (address.clone(), it.into_inner()))
                        .map_err(|it| Error::from_status(address, &it))
                });
            }
            let patience = deadline.saturating_duration_since(Instant::now()).min(patience);
            match tokio::time::timeout(patience, open.next()).await {
                Ok(Some(Ok(answer))) => return Ok(answer),
                Ok(Some(Err(rejected @ Error::Rejected { .. }))) => return Err(rejected),
                Ok(Some(Err(latest))) => error = latest,
                Ok(None) => break,
                Err(_slow) => {}
            }
        }
        Err(error)
    }

    /// Calls that wait side by side share it, or else each of them would hold a socket for every address.
    fn new_channel(&self, place: Place) -> Result<Arc<Channel>, Error> {
        let mut trials = self.trials.lock();
        trials.retain(|_, (_, made)| made.elapsed() < NEW_FOR);
        if let Some(channel) = trials.get(&place).and_then(|(channel, _)| channel.upgrade()) {
            return Ok(channel);
        }
        let channel = Arc::new(connect::channel(&place.0, self.options.tls.as_ref())?);
        trials.insert(place, (Arc::downgrade(&channel), Instant::now()));
        Ok(channel)
    }

    /// A connection on which one of the seeds has answered.
    pub fn gateway(&self) -> Option<Channel> {
        self.seeds.iter().find_map(|seed| self.channels.lock().get(seed).cloned())
    }

    fn keep(&self, address: &Arc<str>, channel: Channel) {
        let mut channels = self.channels.lock();
        if channels.len() >= CHANNELS_MAX {
            channels.clear();
        }
        channels.insert(address.clone(), channel);
    }
}
