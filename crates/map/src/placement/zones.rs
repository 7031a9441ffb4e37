//! The arithmetic of zones and regions: how many replicas of a range each may have, and what that makes
//! each node's fair share. They come before evenness, so the nodes of a small one carry more.

use std::collections::BTreeMap;

use crate::Profile;

/// Numbers the zones, from 0.
pub(super) type Zone = usize;
/// Numbers the regions, from 0.
pub(super) type Region = usize;
/// What a zone takes for a unit of its weight, as a fraction.
type Rate = (usize, usize);

/// Where a node stands.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub region: Option<Region>,
    pub zone: Zone,
    /// Numbers the zone's label without its region.
    plain_label: usize,
    is_plain: bool,
}

impl Place {
    pub fn shares_region(self, other: Self) -> bool {
        self.region.is_some() && self.region == other.region
    }

    /// As [`Profile::may_be_in_zone`].
    fn may_share_zone(self, other: Self) -> bool {
        self.zone == other.zone
            || (self.plain_label == other.plain_label && (self.is_plain || other.is_plain))
    }
}

/// What a range should look like.
#[derive(Clone, Copy)]
pub(super) struct Shape {
    pub replicas: usize,
    pub per_region: usize,
    pub per_zone: usize,
}

impl Shape {
    /// A replica too many in a region is worse than any number of them in zones.
    const REGION_WEIGHT: usize = 8;

    /// How much one more replica in this place would crowd a range that has the others. Zero if it fits.
    pub fn crowding_by(self, place: Place, others: &[Place]) -> usize {
        let in_region = others.iter().filter(|other| other.shares_region(place)).count();
        let in_zone = others.iter().filter(|other| other.may_share_zone(place)).count();
        Self::REGION_WEIGHT * usize::from(in_region >= self.per_region)
            + usize::from(in_zone >= self.per_zone)
    }

    /// Whether it outlasts the loss of any region, and that of any zone.
    pub fn tolerance(self) -> (bool, bool) {
        (self.per_region <= self.replicas / 2, self.per_zone <= self.replicas / 2)
    }
}

pub(super) struct Zones<'a> {
    heeds_regions: bool,
    places: BTreeMap<&'a str, Place>,
    region_numbers: BTreeMap<&'a str, Region>,
    plain_labels: BTreeMap<&'a str, usize>,
    /// The zones of each region.
    regions: Vec<Vec<Zone>>,
    /// Those that are in none.
    loose: Vec<Zone>,
    /// How many nodes in each zone can take ranges.
    sizes: Vec<usize>,
}

/// A node's fair number of ranges, rounded down and up.
#[derive(Clone, Copy, Default)]
pub(super) struct Share {
    pub least: usize,
    pub most: usize,
}

impl<'a> Zones<'a> {
    pub fn new(heeds_regions: bool) -> Self {
        let (places, region_numbers, plain_labels) = Default::default();
        Self {
            heeds_regions,
            places,
            region_numbers,
            plain_labels,
            regions: vec![],
            loose: vec![],
            sizes: vec![],
        }
    }

    /// Notes one node.
    pub fn add(&mut self, profile: &'a Profile, takes_ranges: bool) -> Place {
        let place = *self.places.entry(&profile.zone).or_insert_with(|| {
            let (name, zone) = (profile.region().filter(|_| self.heeds_regions), self.sizes.len());
            let region = name.map(|name| *self.region_numbers.entry(name).or_insert(self.regions.len()));
            self.regions.resize(self.region_numbers.len(), vec![]);
            region.map_or(&mut self.loose, |region| &mut self.regions[region]).push(zone);
            self.sizes.push(0);
            let plain_label = *self.plain_labels.entry(profile.plain_zone()).or_insert(zone);
            Place { region, zone, plain_label, is_plain: profile.region().is_none() }
        });
        self.sizes[place.zone] += usize::from(takes_ranges);
        place
    }

    pub fn count(&self) -> usize {
        self.sizes.len()
    }

    pub fn region_count(&self) -> usize {
        self.regions.len()
    }

    /// How many can take ranges.
    pub fn nodes(&self) -> usize {
        self.sizes.iter().sum()
    }

    /// The lowest limits under which a range still finds enough nodes, first on regions and then on zones.
    ///
    /// Nodes without a region do not lower the first. While a cluster is given regions node by node, every range
    /// would otherwise need a replica on the last one.
    pub fn shape(&self, replicas: usize) -> Shape {
        let room =
            |zones: &[Zone], limit| zones.iter().map(|&zone| self.sizes[zone].min(limit)).sum::<usize>();
        let in_regions = |per_region, per_zone| {
            self.regions.iter().map(|zones| room(zones, per_zone).min(per_region)).sum::<usize>()
        };
        let lowest = |room: &dyn Fn(usize) -> usize| {
            (1..replicas).find(|&limit| room(limit) >= replicas).unwrap_or(replicas)
        };
        let per_region = lowest(&|limit| in_regions(limit, replicas));
        let distinct = self.sizes_of_distinct_zones();
        let per_zone = lowest(&|limit| {
            let by_labels = in_regions(per_region, limit) + room(&self.loose, limit);
            by_labels.min(distinct.iter().map(|&size| size.min(limit)).sum())
        });
        Shape { replicas, per_region, per_zone }
    }

    /// A zone without a region counts as one with all that it [may be](Place::may_share_zone).
    fn sizes_of_distinct_zones(&self) -> Vec<usize> {
        let plain = self.places.values().filter(|place| place.is_plain && self.sizes[place.zone] > 0);
        let plain = BTreeMap::from_iter(plain.map(|place| (place.plain_label, place.zone)));
        let mut sizes = vec![0; self.count()];
        for place in self.places.values() {
            sizes[*plain.get(&place.plain_label).unwrap_or(&place.zone)] += self.sizes[place.zone];
        }
        sizes
    }

    /// The share of a node in each zone.
    pub fn shares(&self, ranges: usize, replicas: usize) -> Vec<Share> {
        let share = |(slots, nodes): Rate| Share { least: slots / nodes, most: slots.div_ceil(nodes) };
        self.rates(ranges, replicas, &self.sizes).into_iter().map(share).collect()
    }

    /// What heavy zones and regions may not take is divided among the rest.
    pub fn rates(&self, whole: usize, replicas: usize, weights: &[usize]) -> Vec<Rate> {
        let shape = self.shape(replicas);
        let most = |(&size, &weight): (&usize, &usize)| match weight {
            0 => (0, 1),
            _ => (whole * shape.per_zone.min(size), weight),
        };
        let mut rates: Vec<_> = self.sizes.iter().zip(weights).map(most).collect();
        for zones in &self.regions {
            level(&mut rates, zones.clone(), whole * shape.per_region, weights);
        }
        level(&mut rates, (0..self.count()).collect(), whole * replicas, weights);
        rates
    }
}

/// Lowers the highest rates among the zones alike, until those take no more than the slots.
fn level(rates: &mut [Rate], mut zones: Vec<Zone>, mut slots: usize, weights: &[usize]) {
    let times = |one: usize, other: usize| one as u128 * other as u128;
    let compare = |one: Rate, other: Rate| times(one.0, other.1).cmp(&times(other.0, one.1));
    zones.sort_by(|&one, &other| compare(rates[one], rates[other]));
    let mut rest = zones.iter().map(|&zone| weights[zone]).sum();
    for zone in zones {
        let (rate, weight) = (rates[zone], weights[zone]);
        if compare(rate, (slots, rest)).is_le() {
            (slots, rest) = (slots - (times(rate.0, weight) / rate.1 as u128) as usize, rest - weight);
        } else {
            rates[zone] = (slots, rest);
        }
    }
}
