//! What a node does about slices that no other log has borne out.

use tessera_archive::Archive;
use tessera_model::Timestamp;
use tessera_protocol::backup::{Region, Regions};
use tessera_store::Shipment;

use super::{Job, Link, ShippingError};

/// Where another log has other writes, and neither is known to be archived. The node reports a failure while there are any.
#[derive(Default)]
pub(super) struct Differences(Regions);

impl Differences {
    pub fn note(&mut self, link: &Link, more: &Regions) {
        self.0.extend(more.iter());
        if !self.0.is_empty()
            && let Some(owed) = link.with_log(|log| log.owed(link.since)).flatten()
        {
            self.0 = self.0.intersect(&owed);
            link.note(Job::Confirmation, oldest(&self.0).map(ShippingError::LogsDiffer).map_or(Ok(()), Err));
        }
    }
}

/// The others may only have dropped those times as archived, and then restarted. So it leaves out what the archive has, and returns that.
/// For the rest it has new bases written. Later cuts then rest on compared rows, and `verify` checks these slices against those.
pub(super) fn review_last_copies(
    link: &Link,
    archive: &Archive,
    shipment: &mut Shipment,
) -> tessera_archive::Result<Regions> {
    let Some(from) = oldest(&shipment.last_copies) else { return Ok(Regions::default()) };
    let (wanted, first) = match wanted_since(link, archive, from) {
        // A damaged object must not keep later writes out.
        Err(error) if !error.is_of_access() => (shipment.last_copies.clone(), Some(Timestamp(0))),
        found => found?,
    };
    let lacked = shipment.last_copies.intersect(&wanted);
    let needless = shipment.last_copies.without(&lacked);
    for Region { span, times } in lacked.iter().filter(|it| first.is_some_and(|first| first < it.times.end)) {
        tracing::warn!(
            from = %times.start,
            to = %times.end,
            "this node has the last copy of some writes, so it ships them unconfirmed and writes new bases; run `tessera backup verify`"
        );
        link.known.lock().ask_for(&span, times.end);
    }
    shipment.confine(&shipment.regions().without(&needless), archive.period());
    Ok(needless)
}

/// With the time of the first base, if there is one. Each log begins at its own time, and no reader needs those before that.
fn wanted_since(
    link: &Link,
    archive: &Archive,
    from: Timestamp,
) -> tessera_archive::Result<(Regions, Option<Timestamp>)> {
    let wanted = archive.wants_from(from)?.into_iter().map(|it| Region { span: it.span, times: it.times });
    let first = archive.debts(link.since)?.oldest_of(&[]);
    Ok((wanted.collect(), (first > Timestamp(0)).then_some(first)))
}

fn oldest(regions: &Regions) -> Option<Timestamp> {
    regions.iter().map(|region| region.times.start).min()
}
