//! Gathers from the whole cluster, but only while someone is watching.
//!
//! The first request starts a thread, which asks every node for its report once a round and encodes
//! one picture for all viewers. Without requests it ends, and its connections close with it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use std::{io, thread};

use axum::body::Bytes;
use axum::extract::{Extension, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, future, stream};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use serde::Serialize;
use tessera_api::pb;
use tessera_api::pb::admin_client::AdminClient;
use tessera_client::ClusterChannel;
use tessera_map::{Address, Map};
use tessera_model::NodeId;
use tessera_server::MaySeeKeys;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::Host;
use crate::survey::{Heard, Survey};
use crate::top::Top;

const PERIOD_MIN: Duration = Duration::from_secs(1);
/// Stretches the rounds of a large cluster, so that a console asks at most 250 nodes a second.
const PERIOD_PER_NODE: Duration = Duration::from_millis(4);
const CALLS_AT_ONCE_MAX: usize = 64;
const CALL_TIMEOUT: Duration = Duration::from_millis(900);
/// How long the gathering outlives the last request. A reloaded page finds its history.
const LINGER: Duration = Duration::from_secs(15);
const TOP_ROWS: u32 = 15;

type Pictures = watch::Receiver<Option<Gathered>>;

/// One round's JSON.
struct Gathered {
    picture: Bytes,
    /// Without keys, and with them.
    top: Option<[Bytes; 2]>,
}

#[derive(Clone)]
pub struct Watch {
    host: Host,
    /// While the thread runs: its pictures, and when one was last asked for.
    audience: Arc<Mutex<Option<(Pictures, Instant)>>>,
    top_asked: Arc<Mutex<Option<Instant>>>,
}

pub async fn picture(State(watch): State<Watch>) -> Response {
    latest(&watch, |round| Some(&round.picture)).await
}

pub async fn top(State(watch): State<Watch>, Extension(MaySeeKeys(may)): Extension<MaySeeKeys>) -> Response {
    *watch.top_asked.lock() = Some(Instant::now());
    latest(&watch, |round| Some(&round.top.as_ref()?[usize::from(may)])).await
}

async fn latest(watch: &Watch, part: impl Fn(&Gathered) -> Option<&Bytes>) -> Response {
    let unavailable = |reason: String| (StatusCode::SERVICE_UNAVAILABLE, reason).into_response();
    if watch.host.node.map().borrow().is_none() {
        return unavailable(format!("{} is starting, or has no cluster yet.", watch.host.profile.name));
    }
    let mut pictures = match watch.join() {
        Ok(pictures) => pictures,
        Err(error) => return unavailable(format!("The console cannot start: {error}.")),
    };
    let part = |round: &Option<Gathered>| part(round.as_ref()?).cloned();
    let json = pictures.wait_for(|round| part(round).is_some()).await.ok().and_then(|round| part(&round));
    let headers = [(header::CONTENT_TYPE, "application/json"), (header::CACHE_CONTROL, "no-store")];
    json.map_or_else(
        || unavailable("The console is starting.".into()),
        |json| (headers, json).into_response(),
    )
}

fn encode(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("it has only lists, numbers and text").into()
}

impl Watch {
    pub fn new(host: Host) -> Self {
        Self { host, audience: Arc::default(), top_asked: Arc::default() }
    }

    fn join(&self) -> io::Result<Pictures> {
        let mut audience = self.audience.lock();
        let pictures = match audience.take() {
            Some((pictures, _)) if pictures.has_changed().is_ok() => pictures,
            _ => self.start()?,
        };
        *audience = Some((pictures.clone(), Instant::now()));
        Ok(pictures)
    }

    fn start(&self) -> io::Result<Pictures> {
        let (sender, pictures) = watch::channel(None);
        let watch = self.clone();
        let gather = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            match runtime {
                Ok(runtime) => runtime.block_on(watch.gather(sender)),
                Err(error) => tracing::warn!(%error, "the console cannot start"),
            }
        };
        thread::Builder::new().name("console".into()).spawn(gather).map(|_| pictures)
    }

    async fn gather(self, pictures: watch::Sender<Option<Gathered>>) {
        let (mut survey, mut connections) = (Survey::new(self.host.profile.name.clone()), HashMap::new());
        while self.is_watched() {
            let began = Instant::now();
            let Some(map) = self.host.node.map().borrow().clone() else { return };
            let period = PERIOD_MIN.max(PERIOD_PER_NODE * map.members().count() as u32);
            let is_top_watched = self.top_asked.lock().is_some_and(|asked| asked.elapsed() <= LINGER);
            let question = is_top_watched.then(|| Top::request(pb::Measure::Rows, TOP_ROWS));
            let (heard, mut tops) = self.ask_all(&map, question, &mut connections).await;
            let top = is_top_watched.then(|| {
                let members = map.members().filter(|member| map.is_present(member.id));
                let answers = members.map(|member| (member.profile.name.as_str(), tops.remove(&member.id)));
                let top = Top::of(answers, pb::Measure::Rows, TOP_ROWS);
                let whole = encode(&top);
                [encode(&top.without_keys()), whole]
            });
            let picture = encode(&survey.round(&map, heard, SystemTime::now(), period));
            pictures.send_replace(Some(Gathered { picture, top }));
            tokio::time::sleep(period.saturating_sub(began.elapsed()).max(period / 4)).await;
        }
    }

    fn is_watched(&self) -> bool {
        let mut audience = self.audience.lock();
        audience.take_if(|(_, asked)| asked.elapsed() > LINGER);
        audience.is_some()
    }

    async fn ask_all(
        &self,
        map: &Map,
        question: Option<pb::TopRequest>,
        connections: &mut HashMap<Address, AdminClient<ClusterChannel>>,
    ) -> (Heard, HashMap<NodeId, pb::TopResponse>) {
        // The node needs its file descriptors more. Nodes beyond this are dialled anew in each round.
        let kept_max = getrlimit(Resource::Nofile).current.map_or(u64::MAX, |files| files / 4);
        let mut earlier = std::mem::take(connections);
        let calls = map.members().filter(|member| map.is_present(member.id)).filter_map(|member| {
            let address = &member.profile.client_address;
            let mut admin = earlier.remove(address).or_else(|| {
                tessera_client::admin_of(Some(map.cluster()), address, self.host.tls.as_ref()).ok()
            })?;
            if (connections.len() as u64) < kept_max {
                connections.insert(address.clone(), admin.clone());
            }
            Some(async move {
                let mut other = admin.clone();
                let report = async {
                    let report =
                        timeout(CALL_TIMEOUT, admin.report(pb::ReportRequest { brief: false, probe: false }))
                            .await;
                    let report = report.ok()?.ok()?.into_inner();
                    (report.name == member.profile.name).then(|| (member.id, (Instant::now(), report)))
                };
                let top = async {
                    Some((
                        member.id,
                        timeout(CALL_TIMEOUT, other.top(question?)).await.ok()?.ok()?.into_inner(),
                    ))
                };
                future::join(report, top).await
            })
        });
        let (reports, tops): (Vec<_>, Vec<_>) =
            stream::iter(calls).buffer_unordered(CALLS_AT_ONCE_MAX).unzip().await;
        (reports.into_iter().flatten().collect(), tops.into_iter().flatten().collect())
    }
}
