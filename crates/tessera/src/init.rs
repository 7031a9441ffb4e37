//! `tessera init`: the only way that a cluster comes to be.
//!
//! The first map names each founder with the token of its running process. So the map is good for
//! those processes alone, and neither a second `init` nor a node that lost its disk can found again.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::json;
use tessera_access::Privilege;
use tessera_api::pb::identify_response::Place;
use tessera_api::{checked_key, encode_map, pb};
use tessera_protocol::map::{Autopilot, Candidate, Map, Settings};
use tessera_protocol::placement::founding_layout;
use tessera_protocol::{ClusterId, Key};
use tonic::Code;

use crate::cluster::{Admin, PATIENCE, ask, ask_each};
use crate::exit::Exit;
use crate::output::{count, some_of, unescape};
use crate::roll_call::RollCall;
use crate::{Common, identity};

/// The keys that `--ranges` cuts evenly are `acct/00000000` up to this number.
const ACCOUNTS: u64 = 100_000_000;

/// Found a cluster from running nodes with empty data folders, once
///
/// --addr names every founder. Nodes that come later need only `serve --join`.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tessera init --addr db1:7401,db2:7401,db3:7401 --ranges 64")]
pub struct Args {
    #[command(flatten)]
    founding: Founding,
    /// How long to wait for the founders to answer, and then to serve
    #[arg(long, default_value = "60s", value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

#[derive(clap::Args)]
pub struct Founding {
    /// Replicas of each range
    #[arg(long, default_value = "3")]
    #[arg(value_parser = PossibleValuesParser::new(["3", "5"]).try_map(|text| text.parse::<usize>()))]
    replicas: usize,
    /// Ranges into which the keys acct/00000000 to acct/99999999 are cut
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    ranges: u64,
    /// A further key at which a range starts; may be repeated
    #[arg(long, value_name = "KEY", value_parser = unescape)]
    split_at: Vec<Bytes>,
    /// How long outcomes are kept, and so how long a request may be sent again; cannot change later
    #[arg(long, default_value = "24h", value_name = "DURATION", value_parser = humantime::parse_duration)]
    retention: Duration,
}

pub async fn run(args: Args, common: &Common) -> Result<()> {
    args.founding.check(common.addr.len())?;
    if let Some(tls) = identity::tls() {
        tls.identity().may(Privilege::Administer).map_err(|denied| Exit::Denied.because(denied))?;
    }
    let identities = wait_for(RollCall::answering(&common.addr), args.timeout, Exit::Unreachable).await?;
    let map = args.founding.found(identities, Autopilot::ON).await?;
    wait_for(RollCall::serving(&common.addr), args.timeout, Exit::Unknown).await?;
    let (cluster, ranges) = (format!("{:016x}", map.cluster().0), map.ranges().count() - 1);
    let nodes: Vec<_> = map.members().map(|member| &member.profile.name).collect();
    common.print(
        json!({"cluster": cluster, "epoch": map.epoch(), "nodes": nodes, "ranges": ranges}),
        format_args!("founded cluster {cluster} with {} on {}", count(ranges, "range"), some_of(&nodes)),
    );
    Ok(())
}

async fn wait_for(mut roll: RollCall, limit: Duration, exit: Exit) -> Result<Vec<Identity>> {
    let began = Instant::now();
    while !roll.round().await {
        if began.elapsed() > limit {
            return Err(exit.because(format!(
                "gave up {roll}; check that each runs, and read its log{}",
                identity::hint()
            )));
        }
    }
    Ok(roll.into_answers())
}

/// An address, and what the node there said of itself.
pub type Identity = (String, pb::IdentifyResponse);

pub fn is_candidate((_, identity): &Identity) -> bool {
    matches!(identity.place, Some(Place::CandidateToken(_)))
}

impl Founding {
    pub fn check(&self, founders: usize) -> Result<()> {
        let replicas = self.replicas;
        if founders < replicas {
            return Err(Exit::Invalid.because(format!("{replicas} replicas need at least {replicas} nodes")));
        }
        if self.retention < Duration::from_secs(1) {
            return Err(Exit::Invalid.because("--retention must be at least a second"));
        }
        self.boundaries().map(drop)
    }

    pub async fn found(&self, mut identities: Vec<Identity>, autopilot: Autopilot) -> Result<Map> {
        identities.sort_by_cached_key(|(_, identity)| {
            identity.profile.as_ref().map(|profile| (profile.name.len(), profile.name.clone()))
        });
        let (addresses, identities): (Vec<_>, Vec<_>) = identities.into_iter().unzip();
        let founders = candidates(identities)?;
        let layout = founding_layout(&founders, &self.boundaries()?, self.replicas);
        let settings =
            Settings { replicas: self.replicas, retention: self.retention, autopilot, ..Settings::default() };
        let map = Map::found(ClusterId(fastrand::u64(1..)), settings, founders, layout);

        let request = pb::FoundRequest { map: encode_map(&map) };
        let give = async |admin: &mut Admin| admin.found(request.clone()).await;
        // Of two commands that race for the same founders, the first founder lets one through.
        ask(&addresses[0], PATIENCE, &give).await.map_err(|status| match status.code() {
            Code::FailedPrecondition | Code::InvalidArgument => Exit::Refused.because(status.message()),
            _ => Exit::Unknown.because(format!(
                "{} did not confirm the founding ({}); run this again, which is safe",
                addresses[0],
                status.message()
            )),
        })?;
        // The founders also pass the map on, so one that misses it here still gets it.
        ask_each(&addresses[1..], PATIENCE, &give).await;
        Ok(map)
    }

    fn boundaries(&self) -> Result<Vec<Key>> {
        let even =
            (1..self.ranges).map(|cut| Ok(Key::new(format!("acct/{:08}", cut * ACCOUNTS / self.ranges))));
        let chosen = self.split_at.iter().map(|key| checked_key("--split-at", key));
        even.chain(chosen).collect::<Result<_, _>>().map_err(|invalid| Exit::Invalid.because(invalid))
    }
}

fn candidates(identities: Vec<pb::IdentifyResponse>) -> Result<Vec<Candidate>> {
    let (mut names, mut peer_addresses) = (BTreeSet::new(), BTreeSet::new());
    let candidate = |identity: pb::IdentifyResponse| {
        let profile = identity.profile.unwrap_or_default();
        let Some(Place::CandidateToken(token)) = identity.place else {
            let advice = "a cluster is founded once, and further nodes need only `tessera serve --join`";
            return Err(Exit::Refused.because(format!("{} already has a cluster; {advice}", profile.name)));
        };
        if !names.insert(profile.name.clone()) || !peer_addresses.insert(profile.peer_address.clone()) {
            let advice = "list each founder once, and give each its own name and address";
            return Err(Exit::Refused.because(format!("{} answered twice; {advice}", profile.name)));
        }
        Ok(Candidate { profile: profile.into(), token })
    };
    identities.into_iter().map(candidate).collect()
}
