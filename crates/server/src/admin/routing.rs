//! The part of the map that a client needs.

use std::collections::HashMap;

use tessera_api::{is_moving, pb};
use tessera_map::{Map, Standing};

pub fn of(map: &Map) -> pb::RoutingResponse {
    let present = || map.members().filter(|member| member.standing != Standing::Lost);
    let indexes: HashMap<_, _> = present().map(|member| member.id).zip(0..).collect();
    let nodes = present().map(|member| pb::NodeRoute {
        name: member.profile.name.clone(),
        zone: member.profile.zone.clone(),
        client_address: member.profile.client_address.to_string(),
        draining: member.standing == Standing::Draining,
    });
    let ranges = map.ranges().map(|range| pb::RangeRoute {
        id: range.id.0,
        start: range.span.start.to_vec().into(),
        end: range.span.end.to_vec().into(),
        replicas: range.replicas().iter().filter_map(|node| indexes.get(node).copied()).collect(),
        moving: is_moving(map, range),
        system: range.is_system(),
        leaving: (range.movement.as_ref())
            .and_then(|movement| if movement.turned_back { movement.to } else { movement.from })
            .and_then(|node| indexes.get(&node).copied()),
    });
    pb::RoutingResponse {
        cluster: map.cluster().0,
        epoch: map.epoch().0,
        nodes: nodes.collect(),
        ranges: ranges.collect(),
        development: map.settings().development,
    }
}
