//! Asking the members, of which none may be left out: each may be the only one that knows how a transaction has ended.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use tessera_api::pb;
use tessera_api::pb::testify_request::Question as Asked;
use tessera_map::{Loss, Member};
use tessera_model::NodeId;
use tessera_protocol::loss::{LogPage, LogQuestion, Question, Testimony};
use tonic::Code;

use super::{PATIENCE, PAUSE, encode};
use crate::cluster::{self, Cluster, ask, ask_each};
use crate::exit::Exit;

/// Their answers may be large.
const MEMBERS_AT_ONCE: usize = 16;

pub fn speakers(cluster: &Cluster) -> impl Iterator<Item = &Member> {
    cluster.present().chain(cluster.rejoinable())
}

/// The members that answer as themselves. Another disk may run at a member's address.
pub async fn running(cluster: &Cluster) -> Result<BTreeSet<NodeId>> {
    let addresses = BTreeSet::from_iter(speakers(cluster).map(|member| cluster.address_of(member)));
    let request = pb::ConfirmRequest { epoch: cluster.map.epoch().0 };
    let answers = ask_each(addresses, cluster::PATIENCE, async |admin| admin.confirm(request).await).await;
    let mut failures = answers.iter().filter_map(|answer| answer.as_ref().err());
    if let Some(denial) = failures.find(|status| status.code() == Code::PermissionDenied) {
        return Err(Exit::Denied.because(denial.message()));
    }
    Ok(answers.into_iter().flatten().map(|answer| NodeId(answer.member)).collect())
}

pub struct Witness<'a> {
    cluster: &'a Cluster,
    loss: &'a Loss,
    pub member: &'a Member,
}

/// Fails if any member does.
pub async fn of_all<T>(
    cluster: &Cluster,
    loss: &Loss,
    work: impl AsyncFn(Witness) -> Result<T>,
) -> Result<Vec<T>> {
    let calls = stream::iter(speakers(cluster)).map(|member| work(Witness { cluster, loss, member }));
    calls.buffered(MEMBERS_AT_ONCE).try_collect().await
}

impl Witness<'_> {
    pub async fn testify(&self, question: &Question) -> Result<Testimony> {
        self.ask(Asked::Attempts(encode(question).into())).await
    }

    pub async fn read_log(&self, question: &LogQuestion) -> Result<LogPage> {
        self.ask(Asked::Log(encode(question).into())).await
    }

    async fn ask<T: DeserializeOwned>(&self, question: Asked) -> Result<T> {
        let (address, name) = (self.cluster.address_of(self.member), &self.member.profile.name);
        let (member, since, began) = (self.member.id.0, self.loss.since.0, Instant::now());
        let request = pb::TestifyRequest { member, since, question: Some(question) };
        loop {
            match ask(&address, PATIENCE, async |admin| admin.testify(request.clone()).await).await {
                Ok(it) => {
                    return postcard::from_bytes(&it.answer).context(format!("{name} runs another release"));
                }
                Err(status) if status.code() == Code::PermissionDenied => {
                    return Err(Exit::Denied.because(status.message()));
                }
                Err(status) if began.elapsed() > PATIENCE => {
                    return Err(Exit::Unreachable.because(format!(
                        "{name} does not answer ({}); run this again once it does, or add it to --lost",
                        status.message()
                    )));
                }
                Err(_) => tokio::time::sleep(PAUSE).await,
            }
        }
    }
}
