//! C8: what a log says of another's slices, and which of its own the others bear out.

use std::ops::Range;
use std::time::Duration;

use tessera_model::codec::{put_number, put_string};
use tessera_model::{CellView, Key};
use tessera_protocol::backup::{Digest, Evidence, Hearing, Region, Regions, Testimony};
use xxhash_rust::xxh3::xxh3_128;

use crate::coverage::Kind;
use crate::{Changelog, Files, Parked, Shipment, Slice};

/// A digest belongs to no object, so only its bytes should end a cut.
const LONG_PERIOD: Duration = Duration::from_secs(365 * 24 * 3600);

impl<F: Files> Changelog<F> {
    /// It says nothing of what it cannot read just now. `fetch` is as for [`slices`](Self::slices).
    pub fn testify<E>(
        &self,
        Hearing { question, tick, bytes, .. }: &Hearing,
        mut fetch: impl FnMut(Parked, Range<u64>) -> Result<Vec<u8>, E>,
    ) -> Testimony {
        let mut testimony =
            Testimony { archive: question.archive, nonce: question.nonce, ..Testimony::default() };
        let Some(owed) = self.owed(question.archive) else { return testimony };
        let mut unread = Regions::from_iter(question.regions.iter().cloned());
        testimony.lacked = unread.without(&owed).iter().collect();
        unread = unread.intersect(&owed);
        loop {
            let plan = {
                let segments = self.segments.lock();
                let whole = unread.intersect(&segments.unshipped());
                segments.plan_for(whole, Kind::Trusted, (*tick, *bytes), LONG_PERIOD)
            };
            let Some(Ok(Ok(slices))) = plan.map(|plan| self.cut(plan, vec![], &mut fetch)) else {
                return testimony;
            };
            let read = regions_of(&slices);
            // Each has its own digest, so that a difference in one range holds back no other.
            let parts = question.regions.iter().map(|region| Regions::from(region.clone()).intersect(&read));
            let parts = Vec::from_iter(parts.flat_map(|part| Vec::from_iter(part.iter())));
            testimony.digests.extend(parts.iter().cloned().zip(digests(&slices, &parts)));
            unread = unread.without(&read);
        }
    }
}

impl Shipment {
    /// As much of it as is still `owed`, and either has the digest of another log or can have none.
    pub(crate) fn borne_out(mut self, evidence: &Evidence, owed: &Regions, period: Duration) -> Self {
        let held = regions_of(&self.slices);
        let is_held = |region: &Region| Regions::from(region.clone()).without(&held).is_empty();
        let (parts, theirs): (Vec<_>, Vec<_>) =
            evidence.digests.iter().filter(|it| is_held(&it.0)).cloned().unzip();
        let mut confirmed = evidence.unreplicated.clone();
        for ((part, theirs), ours) in parts.iter().zip(theirs).zip(digests(&self.slices, &parts)) {
            if ours == theirs { confirmed.add(part) } else { self.differing.add(part) }
        }
        let last_copies = evidence.last_copies.without(&confirmed);
        confirmed.extend(last_copies.iter());
        self.confine(&confirmed.intersect(owed), period);
        self.last_copies = last_copies.intersect(&regions_of(&self.slices));
        self
    }

    /// Keeps what lies within these regions, and fits into one object.
    pub fn confine(&mut self, kept: &Regions, period: Duration) {
        for slice in std::mem::take(&mut self.slices) {
            let parts = Vec::from_iter(Regions::from(slice.region.clone()).intersect(kept).iter());
            if parts == [slice.region.clone()] {
                self.slices.push(slice);
            } else {
                self.slices.extend(
                    parts.into_iter().map(|region| Slice { writes: slice.writes.within(&region), region }),
                );
            }
        }
        let period_of = |slice: &Slice| slice.region.times.start.round_down(period);
        let (first, count) = (self.slices.iter().map(period_of).min(), self.slices.len());
        self.slices.retain(|slice| Some(period_of(slice)) == first);
        self.has_more |= self.slices.len() < count;
        if !self.is_idle(period) {
            self.end_with_period(period);
        }
    }

    pub fn regions(&self) -> Regions {
        regions_of(&self.slices)
    }
}

fn regions_of(slices: &[Slice]) -> Regions {
    slices.iter().map(|slice| slice.region.clone()).collect()
}

/// One for each of the regions, which may overlap. Every release must hash a write alike.
fn digests(slices: &[Slice], regions: &[Region]) -> Vec<Digest> {
    let mut bounds: Vec<&Key> = regions.iter().flat_map(|it| [&it.span.start, &it.span.end]).collect();
    bounds.sort();
    bounds.dedup();
    let place_of = |key: &[u8]| bounds.partition_point(|bound| ***bound <= *key);
    let mut regions_at = vec![Vec::new(); bounds.len() + 1];
    for (index, Region { span, .. }) in regions.iter().enumerate() {
        (place_of(&span.start)..place_of(&span.end)).for_each(|place| regions_at[place].push(index));
    }
    let (mut digests, mut bytes) = (vec![Digest::default(); regions.len()], Vec::new());
    for (version, cell, value, expiry) in slices.iter().flat_map(|slice| slice.writes.iter()) {
        bytes.clear();
        bytes.extend(version.to_bytes());
        put_string(&mut bytes, cell.key());
        put_string(&mut bytes, if let CellView::Outcome(_, uuid) = &cell { &uuid.0 } else { &[] });
        put_number(&mut bytes, if expiry.is_set() { expiry.unix_ms() } else { 0 });
        value.into_iter().for_each(|value| put_string(&mut bytes, value));
        let hash = xxh3_128(&bytes);
        for &index in
            regions_at[place_of(cell.key())].iter().filter(|&&it| regions[it].times.contains(&version.at))
        {
            digests[index] =
                Digest { writes: digests[index].writes + 1, hash: digests[index].hash.wrapping_add(hash) };
        }
    }
    digests
}
