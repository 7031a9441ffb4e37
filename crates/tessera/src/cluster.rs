//! A command's view of a cluster: one node's map, followed as it changes.
//!
//! Any node will do, and any may be dead or frozen, so every call has a short limit and a command
//! that waits carries on through another node. A member that cannot be dialled, as from outside a load balancer,
//! is reached through one of the nodes that the operator has named. One whose new address the map has yet to get is reached
//! there if the operator or a peer names it.

mod currency;
mod keepers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Chain, Result};
use futures_util::StreamExt;
use futures_util::stream::{self, FuturesUnordered};
use tessera_api::limits::PROBE_PATIENCE;
use tessera_api::pb::admin_client::AdminClient;
use tessera_api::pb::change_request::Change;
use tessera_api::{decode_map, pb, trusted_code};
use tessera_client::{CONNECTIONS_PER_BALANCER, ClusterChannel};
use tessera_map::{Map, Member, Range, Refusal, Standing};
use tessera_model::{ClusterId, Epoch, NodeId, RangeId};
use tokio::time::{sleep, timeout};
use tonic::transport::Channel;
use tonic::{Code, Response, Status};

pub use self::currency::map_after_a_read;
pub use self::keepers::Keepers;
use crate::certificate;
use crate::exit::{self, Exit};
use crate::output::{note, some_of};

/// How long a node has for what it can answer from memory.
pub const PATIENCE: Duration = Duration::from_secs(5);
/// How long a node has when the command can do without its answer.
const SHORT_PATIENCE: Duration = Duration::from_millis(750);
/// How long one address is tried alone before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(200);
/// How long one wait for a newer map lasts.
const FOLLOW: Duration = Duration::from_millis(500);
/// How long a change may take, and how long the map is watched for one whose fate is unknown.
const CHANGE: Duration = Duration::from_secs(10);
const MAP_WAIT_MS: u32 = 2000;
pub const CALLS_AT_ONCE: usize = 256;

pub type Admin = AdminClient<ClusterChannel>;
/// By node. A node that did not answer is missing.
pub type Reports = BTreeMap<NodeId, pb::ReportResponse>;
/// The members at whose address another node answered, each with how that showed.
pub type Strangers = BTreeMap<NodeId, String>;

/// The cluster that every call of this process names: the one that it was told, or else the first that it met.
static MEANT: OnceLock<ClusterId> = OnceLock::new();
/// The seed that gave the map, and the connection on which it did. A new one may lead to a node that is down.
static GATEWAY: Mutex<Option<(String, Channel)>> = Mutex::new(None);

fn gateway() -> MutexGuard<'static, Option<(String, Channel)>> {
    GATEWAY.lock().expect("nothing panics with it")
}

pub fn keep_to(cluster: ClusterId) {
    _ = MEANT.set(cluster);
}

pub fn admin(address: &str) -> Result<Admin, tessera_client::Error> {
    Ok(admin_on(channel(address)?))
}

fn admin_on(channel: Channel) -> Admin {
    tessera_client::admin_on(MEANT.get().copied(), channel)
}

pub fn channel(address: &str) -> Result<Channel, tessera_client::Error> {
    let gateway = gateway().clone();
    match gateway {
        Some((gateway, channel)) if gateway == address => Ok(channel),
        gateway => tessera_client::channel_via(gateway.unzip().1, address, certificate::tls()),
    }
}

/// Makes one call.
pub async fn ask<T>(
    address: &str,
    limit: Duration,
    call: impl AsyncFnOnce(&mut Admin) -> Result<Response<T>, Status>,
) -> Result<T, Status> {
    ask_on(channel(address).map_err(invalid)?, limit, call).await
}

fn invalid(error: tessera_client::Error) -> Status {
    Status::invalid_argument(error.to_string())
}

pub async fn ask_on<T>(
    channel: Channel,
    limit: Duration,
    call: impl AsyncFnOnce(&mut Admin) -> Result<Response<T>, Status>,
) -> Result<T, Status> {
    let mut admin = admin_on(channel);
    let answer =
        timeout(limit, call(&mut admin)).await.map_err(|_| Status::deadline_exceeded("no answer in time"))?;
    answer.map(Response::into_inner).map_err(|status| match Chain::new(&status).skip(1).last() {
        Some(cause) => Status::unavailable(cause.to_string()),
        None => Status::new(trusted_code(&status), status.message()),
    })
}

/// Makes the same call to many nodes at once. The answers are in the order of the addresses.
pub async fn ask_each<T>(
    addresses: impl IntoIterator<Item = impl AsRef<str>>,
    limit: Duration,
    call: impl AsyncFn(&mut Admin) -> Result<Response<T>, Status>,
) -> Vec<Result<T, Status>> {
    let calls = stream::iter(addresses).map(async |address| ask(address.as_ref(), limit, &call).await);
    calls.buffered(CALLS_AT_ONCE).collect().await
}

/// Fails unless a node that has `reported` one epoch has, or soon gets, the other.
pub async fn require_epoch(admin: &mut Admin, reported: u64, wanted: Epoch) -> Result<(), Status> {
    let news = pb::StatusRequest { known_epoch: wanted.0 - 1, wait_ms: MAP_WAIT_MS };
    if reported < wanted.0 && admin.status(news).await?.get_ref().epoch < wanted.0 {
        return Err(Status::unavailable("the node lacks the newest map"));
    }
    Ok(())
}

pub struct Cluster {
    /// The addresses that the operator has named.
    seeds: Vec<String>,
    /// The name of a member that is not asked for maps.
    distrusted: Option<String>,
    /// That of a node which has this map. Changes go there, since a node refuses them by its own.
    address: String,
    /// Where the next wait for a newer map is, if that node had none.
    next_followed: Option<String>,
    pub map: Map,
    /// It has every change that was made before the command began.
    is_current: bool,
    /// [`SHORT_PATIENCE`], and twice what the first call took, since the cluster may be far away.
    short_patience: Duration,
    /// No node has reported in that time, but some have in a longer one.
    is_distant: AtomicBool,
    /// The members that have answered at one of those, and not where the map says.
    moved: Mutex<BTreeMap<NodeId, String>>,
}

impl Cluster {
    /// Takes the map of the first of these nodes to answer, however old that is.
    pub async fn open(addresses: &[String]) -> Result<Self> {
        Self::open_from(addresses, Epoch(1)).await
    }

    async fn open_from(addresses: &[String], oldest: Epoch) -> Result<Self> {
        let mut untried = std::iter::repeat_n(addresses, CONNECTIONS_PER_BALANCER).flatten();
        let mut trying = FuturesUnordered::new();
        let mut reasons = BTreeMap::new();
        loop {
            trying.extend(
                untried
                    .next()
                    .map(async |address| (address, Instant::now(), first_map(address, oldest).await)),
            );
            match timeout(HEAD_START, trying.next()).await {
                Ok(Some((address, began, Ok((channel, map))))) => {
                    keep_to(map.cluster());
                    gateway().get_or_insert((address.clone(), channel));
                    let short_patience = (SHORT_PATIENCE + 2 * began.elapsed()).min(PATIENCE);
                    return Ok(Self {
                        seeds: addresses.to_vec(),
                        distrusted: None,
                        address: address.clone(),
                        next_followed: None,
                        map,
                        is_current: false,
                        short_patience,
                        is_distant: false.into(),
                        moved: Mutex::default(),
                    });
                }
                Ok(Some((_, _, Err(status)))) if status.code() == Code::PermissionDenied => {
                    return Err(Exit::Denied.because(status.message()));
                }
                Ok(Some((address, _, Err(status)))) => {
                    _ = reasons.insert(address, format!("{address}: {}", status.message()))
                }
                Err(_slow) => {}
                Ok(None) => break,
            }
        }
        Err(Exit::Unreachable.because(format!(
            "no node gave its map ({}); name running nodes with --addr, or start some with `tessera dev`{}",
            some_of(reasons.into_values()),
            certificate::hint()
        )))
    }

    /// Waits a moment for a newer map. A node that has none may be cut off, so the next wait is on another.
    pub async fn follow(&mut self) {
        let address = self.next_followed.take().unwrap_or_else(|| self.address.clone());
        match timeout(FOLLOW + self.short_patience(), newer_map(&address, self.map.epoch())).await {
            Ok(Ok(Some(map))) if self.may_lead_to(&map) => return (self.address, self.map) = (address, map),
            Ok(Ok(None)) | Err(_) => {}
            Ok(_) => sleep(HEAD_START).await,
        }
        self.next_followed = fastrand::choice(self.addresses());
    }

    /// All at which a node may answer.
    pub fn addresses(&self) -> BTreeSet<String> {
        let members = self.present().filter(|member| self.distrusted.as_ref() != Some(&member.profile.name));
        members.map(|member| member.profile.client_address.to_string()).chain(self.seeds.clone()).collect()
    }

    /// A member that has missed a removal may have been given a forged map, which lacks that removal secret.
    fn may_lead_to(&self, later: &Map) -> bool {
        later.cluster() == self.map.cluster() && later.keeps_removal_secrets_of(&self.map)
    }

    /// Goes on through any other node that answers.
    pub async fn avoid(&mut self, name: &str) {
        let others = self.present().filter(|member| member.profile.name != name);
        let addresses: Vec<_> = others.map(|member| member.profile.client_address.to_string()).collect();
        if !addresses.contains(&self.address)
            && let Ok(other) = Self::open_from(&addresses, self.map.epoch()).await
        {
            self.address = other.address;
        }
    }

    /// Takes the followed node's map if it is newer, and does not wait for one.
    pub async fn refresh(&mut self) {
        let address = self.next_followed.clone().unwrap_or_else(|| self.address.clone());
        if let Ok(Ok(Some(map))) = timeout(self.short_patience(), newer_map(&address, Epoch(0))).await
            && self.may_lead_to(&map)
            && map.epoch() > self.map.epoch()
        {
            (self.address, self.map) = (address, map);
        }
    }

    /// Returns with a map that has the change. If the answer is lost, the change is not sent again,
    /// since a refusal would then not mean that nothing changed: the map is watched until `made` holds.
    pub async fn change(&mut self, change: Change, made: impl Fn(&Map) -> bool) -> Result<()> {
        self.change_beside(&Keepers::default(), change, made).await
    }

    /// The same, but it is refused if the cluster has lost one of the keepers.
    pub async fn change_beside(
        &mut self,
        keepers: &Keepers,
        change: Change,
        made: impl Fn(&Map) -> bool,
    ) -> Result<()> {
        let request = pb::ChangeRequest { change: Some(change), keepers: keepers.numbers() };
        let status = match self.submit(&request).await {
            Ok(pb::ChangeResponse { epoch }) => {
                exit::note_change();
                let lack = format!(
                    "the change was made in epoch {epoch}, but no node gives that map; see `tessera status`"
                );
                return self.follow_until(|map| map.epoch() >= Epoch(epoch), lack).await;
            }
            Err(status) => status,
        };
        match status.code() {
            Code::InvalidArgument => return Err(Exit::Invalid.because(status.message())),
            Code::PermissionDenied => return Err(Exit::Denied.because(status.message())),
            Code::NotFound | Code::FailedPrecondition | Code::Aborted | Code::ResourceExhausted => {
                return Err(Exit::Refused.because(status.message()));
            }
            _ => note("the change was not confirmed; looking for it in the map"),
        }
        let before = self.map.epoch();
        self.follow_until(|map| map.epoch() > before && made(map), Refusal::Unknown).await?;
        exit::note_change();
        Ok(())
    }

    async fn follow_until(&mut self, holds: impl Fn(&Map) -> bool, otherwise: impl ToString) -> Result<()> {
        let began = Instant::now();
        while !holds(&self.map) {
            if began.elapsed() > CHANGE {
                self.catch_up().await;
                return holds(&self.map).then_some(()).ok_or_else(|| Exit::Unknown.because(otherwise));
            }
            self.follow().await;
        }
        Ok(())
    }

    /// A node that cannot write its audit log does nothing, so the change goes to the next that answers.
    async fn submit(&mut self, request: &pb::ChangeRequest) -> Result<pb::ChangeResponse, Status> {
        let mut untried = Vec::from_iter(self.present().map(|it| it.profile.client_address.to_string()));
        // A node that is being removed must not be asked to do that itself.
        if let Some(Change::Remove(name)) = &request.change
            && let Ok(leaver) = self.node(name)
        {
            untried.retain(|address| *address != *leaver.profile.client_address);
        }
        loop {
            let answer = ask(&self.address, CHANGE, async |admin| admin.change(request.clone()).await).await;
            untried.retain(|address| *address != self.address);
            if answer.as_ref().is_err_and(|status| status.code() == Code::ResourceExhausted)
                && let Ok(other) = Self::open_from(&untried, self.map.epoch()).await
            {
                note(format_args!("{} cannot write its audit log; asking {}", self.address, other.address));
                self.address = other.address;
            } else {
                return answer;
            }
        }
    }

    /// The members that operators know by name: all but the former selves of nodes that lost a disk.
    pub fn present(&self) -> impl Iterator<Item = &Member> {
        self.map.members().map(|member| &**member).filter(|member| member.standing != Standing::Lost)
    }

    /// The lost members that may yet come back.
    pub fn rejoinable(&self) -> impl Iterator<Item = &Member> {
        self.map
            .unsettled_members()
            .map(|member| &**member)
            .filter(|member| self.map.rejoin_right(member.id).is_some())
    }

    pub fn node(&self, name: &str) -> Result<&Member> {
        let unknown = || format!("there is no node {name}; `tessera status` lists the nodes");
        self.map.member_named(name).map(|member| &**member).ok_or_else(|| self.refusal(unknown()))
    }

    pub fn range(&self, id: RangeId) -> Result<Range> {
        let range = self.map.range(id).ok_or_else(|| self.refusal(Refusal::UnknownRange(id)))?;
        Ok(Range::clone(range))
    }

    pub async fn reports(&self, wanted: impl Fn(NodeId) -> bool) -> Reports {
        self.reports_and_strangers(wanted).await.0
    }

    /// The member and its namesakes that may yet speak. Any of their disks may run at any of their addresses.
    pub fn selves(&self, node: NodeId) -> impl Iterator<Item = &Member> {
        let name = self.map.member(node).map(|member| &member.profile.name);
        self.present().chain(self.rejoinable()).filter(move |member| Some(&member.profile.name) == name)
    }

    /// For a command that cannot do without this node's answer. If it runs twice, one of these lives is preferred.
    pub async fn patient_report(&self, node: NodeId, lives: &[u32]) -> Option<pb::ReportResponse> {
        let (reports, _) =
            self.ask_for_reports(|other| self.selves(node).any(|it| it.id == other), PATIENCE, false).await;
        reports.into_values().max_by_key(|report| report.life.is_some_and(|life| lives.contains(&life)))
    }

    pub async fn reports_and_strangers(&self, wanted: impl Fn(NodeId) -> bool) -> (Reports, Strangers) {
        let mut answers = self.ask_for_reports(&wanted, self.short_patience(), false).await;
        if answers.0.is_empty()
            && self.short_patience() < PATIENCE
            && self.present().all(|member| wanted(member.id))
        {
            answers = self.ask_for_reports(&wanted, PATIENCE, false).await;
            self.is_distant.store(!answers.0.is_empty(), Relaxed);
        }
        answers
    }

    /// Each node first tries its links to the other holders of its ranges.
    pub async fn reports_after_probes(&self, wanted: impl Fn(NodeId) -> bool) -> Reports {
        self.ask_for_reports(wanted, self.short_patience() + PROBE_PATIENCE, true).await.0
    }

    fn short_patience(&self) -> Duration {
        if self.is_distant.load(Relaxed) { PATIENCE } else { self.short_patience }
    }

    /// A member's address may have passed to a node of another name, or to one of another cluster, which refuses.
    async fn ask_for_reports(
        &self,
        wanted: impl Fn(NodeId) -> bool,
        limit: Duration,
        probe: bool,
    ) -> (Reports, Strangers) {
        let namesake = |member: &Member| self.map.member_named(&member.profile.name);
        let unreplaced = self.rejoinable().filter(|member| {
            namesake(member).is_none_or(|it| it.profile.client_address != member.profile.client_address)
        });
        let members: Vec<_> = self.present().chain(unreplaced).filter(|member| wanted(member.id)).collect();
        let mut addresses =
            Vec::from_iter(members.iter().map(|member| member.profile.client_address.to_string()));
        let report = async |admin: &mut Admin| admin.report(pb::ReportRequest { brief: false, probe }).await;
        let mut answers = ask_each(&addresses, limit, report).await;
        let is_in_place = |(member, answer): (&&Member, &Result<pb::ReportResponse, Status>)| {
            answer.as_ref().is_ok_and(|report| report.name == member.profile.name)
        };
        let mut leads = BTreeSet::new();
        if !members.iter().zip(&answers).all(is_in_place) {
            leads.extend(self.seeds.iter().cloned());
            // A seed's report may give a further lead.
            for _ in 0..2 {
                leads.extend(answers.iter().flatten().flat_map(|it| it.unlisted_addresses.clone()));
                let unasked = Vec::from_iter(leads.iter().filter(|it| !addresses.contains(it)).cloned());
                answers.extend(ask_each(&unasked, limit, report).await);
                addresses.extend(unasked);
            }
        }
        let named = addresses.into_iter().zip(&answers).filter(|(address, _)| leads.contains(address));
        let named = Vec::from_iter(
            named.filter_map(|(address, answer)| Some((address, answer.as_ref().ok()?.clone()))),
        );
        let (mut reports, mut strangers) = (Reports::new(), Strangers::new());
        for (member, answer) in members.iter().zip(answers) {
            let has_come_back = |report: &pb::ReportResponse| {
                self.rejoinable().any(|lost| lost.id.0 == report.member && lost.profile.name == report.name)
            };
            match answer {
                Ok(report) if has_come_back(&report) => _ = reports.insert(NodeId(report.member), report),
                // It has set its disk aside, and its name has passed to another address.
                Ok(report)
                    if report.candidate
                        && report.name == member.profile.name
                        && namesake(member).is_some() =>
                {
                    _ = reports.insert(member.id, report)
                }
                _ if !self.map.is_present(member.id) => {}
                Ok(report) if report.name == member.profile.name => _ = reports.insert(member.id, report),
                Ok(report) => _ = strangers.insert(member.id, format!("it is called {}", report.name)),
                Err(status) if status.code() == Code::NotFound => {
                    _ = strangers.insert(member.id, status.message().into())
                }
                Err(_) => {}
            }
        }
        // The map gets a new address only through the system range, which may be waiting for an operator.
        for (address, report) in named {
            let is_its_own = |member: &&Member| {
                let has_set_it_aside = report.candidate && report.set_aside.is_some();
                member.profile.name == report.name && (member.id.0 == report.member || has_set_it_aside)
            };
            if let Some(member) = self.present().chain(self.rejoinable()).find(is_its_own)
                && wanted(member.id)
                && !reports.contains_key(&member.id)
            {
                self.moved.lock().expect("nothing panics under it").insert(member.id, address);
                strangers.remove(&member.id);
                reports.insert(member.id, report);
            }
        }
        (reports, strangers)
    }

    /// Where the member has given its report, or else where the map has it.
    pub fn address_of(&self, member: &Member) -> String {
        let moved = self.moved.lock().expect("nothing panics under it").get(&member.id).cloned();
        moved.unwrap_or_else(|| member.profile.client_address.to_string())
    }

    /// The answers of those wanted nodes that answer promptly.
    pub async fn survey<T>(
        &self,
        wanted: impl Fn(NodeId) -> bool,
        call: impl AsyncFn(&mut Admin) -> Result<Response<T>, Status>,
    ) -> BTreeMap<NodeId, T> {
        let members: Vec<_> = self.present().filter(|member| wanted(member.id)).collect();
        let addresses = members.iter().map(|member| self.address_of(member));
        let answers = ask_each(addresses, self.short_patience(), call).await;
        members.iter().zip(answers).filter_map(|(member, answer)| Some((member.id, answer.ok()?))).collect()
    }
}

async fn first_map(address: &str, oldest: Epoch) -> Result<(Channel, Map), Status> {
    let channel = channel(address).map_err(invalid)?;
    let request = pb::StatusRequest { known_epoch: oldest.0 - 1, wait_ms: FOLLOW.as_millis() as u32 };
    let status = ask_on(channel.clone(), PATIENCE, async |admin| admin.status(request).await).await?;
    if status.epoch < oldest.0 {
        return Err(Status::unavailable(format!("it lacks epoch {oldest}")));
    }
    Ok((channel, decode_map(&status.map)?))
}

async fn newer_map(address: &str, known: Epoch) -> Result<Option<Map>, Status> {
    let request = pb::StatusRequest { known_epoch: known.0, wait_ms: FOLLOW.as_millis() as u32 };
    let status = ask(address, PATIENCE, async |admin| admin.status(request).await).await?;
    Ok((status.epoch > known.0).then(|| decode_map(&status.map)).transpose()?)
}
