//! Which machine is where, and which ranges it holds.

use std::collections::{HashMap, HashSet};

use tessera_map::{Address, Map, Profile, routing};

use crate::accounts::{Account, Accounts};
use crate::settings::ClusterSettings;

pub const ZONES: usize = 3;
pub const REPLICAS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct MachineId(pub usize);

impl MachineId {
    pub fn at(address: &Address) -> Self {
        Self(address.parse().expect("every address is a machine's number"))
    }

    pub fn address(self) -> Address {
        self.0.to_string().into()
    }

    pub fn zone(self) -> usize {
        self.0 % ZONES
    }

    pub fn profile(self) -> Profile {
        Profile {
            name: self.0.to_string(),
            zone: self.zone().to_string(),
            peer_address: self.address(),
            client_address: "".into(),
            http_address: "".into(),
        }
    }
}

pub struct Layout {
    pub accounts: Accounts,
    settings: ClusterSettings,
    replicas: Vec<Vec<MachineId>>,
    neighbours: HashSet<(MachineId, MachineId)>,
}

impl Layout {
    pub fn new(map: &Map, settings: ClusterSettings) -> Self {
        let ClusterSettings { ranges, fixed_order, .. } = settings;
        let accounts = Accounts::new(ranges);
        let ranked: HashMap<_, _> = map.ranges().map(|range| range.id).zip(routing::rank(map, "")).collect();
        let replicas_of = |range| {
            let key = accounts.balance_key(accounts.in_range(range, 0));
            let machine = |&node| MachineId::at(&map.member(node).expect("a member").profile.peer_address);
            let mut replicas = Vec::from_iter(ranked[&map.range_of(&key).id].iter().map(machine));
            if fixed_order {
                replicas.sort_by_key(|machine| (machine.zone() + ZONES - range % ZONES) % ZONES);
            }
            replicas
        };
        let replicas: Vec<_> = (0..ranges.into()).map(replicas_of).collect();
        let pairs =
            replicas.iter().flat_map(|set| set.iter().flat_map(|&a| set.iter().map(move |&b| (a, b))));
        Self { accounts, settings, neighbours: pairs.collect(), replicas }
    }

    pub fn under(&self, map: &Map) -> Self {
        Self::new(map, self.settings)
    }

    /// In the order in which clients ask them.
    pub fn replicas(&self, range: usize) -> &[MachineId] {
        &self.replicas[range]
    }

    pub fn holders(&self, account: Account) -> &[MachineId] {
        self.replicas(self.accounts.range(account))
    }

    pub fn share_a_range(&self, one: MachineId, other: MachineId) -> bool {
        self.neighbours.contains(&(one, other))
    }
}
