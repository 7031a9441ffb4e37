//! Waiting for nodes to come up, one round of questions at a time, so that the caller can give up between.

use std::fmt;
use std::time::{Duration, Instant};

use tessera_api::pb;
use tessera_api::pb::identify_response::Place;
use tessera_model::Timestamp;

use crate::alarms::alarms;
use crate::cluster::{Cluster, PATIENCE, ask_each};
use crate::output::{note, some_of};

const PAUSE: Duration = Duration::from_millis(50);
const NOTED_EVERY: Duration = Duration::from_secs(5);

/// What a node said of itself.
pub struct Answer {
    pub address: String,
    pub profile: pb::Profile,
    /// Only a node that has no cluster yet has one.
    pub token: Option<u64>,
    pub newest_version: u32,
    clock: Timestamp,
    heard_at: Instant,
}

impl Answer {
    /// What its clock says by now.
    pub fn clock(&self) -> Timestamp {
        self.clock + self.heard_at.elapsed()
    }
}

pub struct RollCall {
    must_serve: bool,
    missing: Vec<String>,
    answers: Vec<Answer>,
    noted: Instant,
}

impl RollCall {
    pub fn answering(addresses: &[String]) -> Self {
        Self { must_serve: false, missing: addresses.to_vec(), answers: vec![], noted: Instant::now() }
    }

    pub fn serving(addresses: &[String]) -> Self {
        Self { must_serve: true, ..Self::answering(addresses) }
    }

    /// Asks those who are still missing. True once none is.
    pub async fn round(&mut self) -> bool {
        let answers =
            ask_each(&self.missing, PATIENCE, async |admin| admin.identify(pb::IdentifyRequest {}).await)
                .await;
        for (address, answer) in std::mem::take(&mut self.missing).into_iter().zip(answers) {
            match answer {
                Ok(pb::IdentifyResponse { profile, place, serving, clock, newest_version, .. })
                    if serving || !self.must_serve =>
                {
                    let token =
                        if let Some(Place::CandidateToken(token)) = place { Some(token) } else { None };
                    let (profile, clock) = (profile.unwrap_or_default(), Timestamp(clock));
                    self.answers.push(Answer {
                        address,
                        profile,
                        token,
                        newest_version,
                        clock,
                        heard_at: Instant::now(),
                    });
                }
                _ => self.missing.push(address),
            }
        }
        if self.missing.is_empty() {
            return true;
        }
        if self.noted.elapsed() > NOTED_EVERY {
            self.noted = Instant::now();
            note(&*self);
            if self.must_serve
                && let Ok(cluster) = Cluster::open(&self.missing).await
            {
                let reports = cluster.reports(|_| true).await;
                alarms(&cluster.map, &reports).iter().for_each(|alarm| note(format_args!("ALARM: {alarm}")));
            }
        }
        tokio::time::sleep(PAUSE).await;
        false
    }

    pub fn misses(&self, address: &str) -> bool {
        self.missing.iter().any(|missing| missing == address)
    }

    pub fn excuse(&mut self, address: &str) {
        self.missing.retain(|missing| missing != address);
    }

    pub fn into_answers(self) -> Vec<Answer> {
        self.answers
    }
}

impl fmt::Display for RollCall {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "waiting for {} to {}",
            some_of(&self.missing),
            if self.must_serve { "serve" } else { "answer" }
        )
    }
}
