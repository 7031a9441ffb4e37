//! What the archive keeps of the map, for a restore and for the feed's server. It also stops a node that has missed a removal.
//!
//! The removed node may have given that one a false map, under which it would ship false slices.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tessera_archive::{Archive, Import, NoteKind};
use tessera_map::{AutoLimits, Boundary, Map, Quota, Revoked, Settings};
use tessera_model::Epoch;

use super::{Link, ShippingError};

/// A listing before each object would double a node's requests.
const CHECKED_EVERY: Duration = Duration::from_secs(10);
/// How soon a node notices that the map has other settings, or tries again to store them.
const WAKE_EVERY: Duration = Duration::from_secs(1);
/// A note's number is the count of removals, and below that the epoch.
const EPOCH_BITS: u32 = 40;

/// It is stored as JSON, so fields may be added. A removed node may still read the archive, so no seal is among them.
#[derive(Serialize, Deserialize)]
pub struct ArchivedSettings {
    pub settings: Settings,
    pub verify_all_writes: bool,
    pub removed_names: Vec<String>,
    #[serde(default)]
    pub revoked: Revoked,
    /// The boundaries between ranges that an operator has asked for. A `Key` cannot be read from JSON.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub kept_starts: Vec<Vec<u8>>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub quotas: BTreeMap<String, Quota>,
    /// Unless the settings' numbers tell.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    auto_limits: Option<AutoLimits>,
    /// Unless it is that with which the archive was begun.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    tick_ms: Option<u32>,
}

impl ArchivedSettings {
    /// The newest, whatever time is restored, so that no removed node comes back. An import of lines has none.
    pub fn read(archive: &Archive) -> tessera_archive::Result<Option<Self>> {
        Ok(Self::read_after(archive, None)?.map(|(_, settings)| settings))
    }

    /// The newest that the archive knows of. Rows can be read without the settings, so damage to those is no error here.
    pub fn last_tick(archive: &Archive) -> tessera_archive::Result<Duration> {
        let tick_ms = match Self::read(archive) {
            Err(tessera_archive::Error::Damaged { .. } | tessera_archive::Error::UnknownForm { .. }) => None,
            read => read?.and_then(|settings| settings.tick_ms),
        };
        Ok(tick_ms.map_or(archive.tick(), |ms| Duration::from_millis(ms.into())))
    }

    pub fn auto_limits(&self) -> AutoLimits {
        self.auto_limits.unwrap_or_else(|| AutoLimits::of(&self.settings.autopilot))
    }

    /// Has an import from the cluster of this map keep them too.
    pub fn add_to(import: &mut Import, map: &Map) {
        import.set_settings(note_number(map), encode(None, map));
    }

    /// `None` if that is unknown, since the archive's cluster has yet to store its settings, or they have gone.
    pub(crate) fn revoked_in(archive: &Archive) -> tessera_archive::Result<Option<Revoked>> {
        match Self::read(archive)? {
            Some(settings) => Ok(Some(settings.revoked)),
            None => Ok(archive.is_import()?.then(Revoked::default)),
        }
    }

    /// The newest with its note's number, if that is above this one.
    pub fn read_after(
        archive: &Archive,
        number: Option<u64>,
    ) -> tessera_archive::Result<Option<(u64, Self)>> {
        let notes = archive.notes(NoteKind::Settings)?;
        let newest = notes.last().map(|note| note.number).filter(|&newest| Some(newest) > number);
        let decode = |content: &[u8]| Some((content.len(), serde_json::from_slice(content).ok()?));
        let of_epoch = notes.into_iter().filter(|note| Some(note.number) == newest);
        let all: Vec<_> =
            of_epoch.map(|note| archive.decoded_note(note, decode)).collect::<Result<_, _>>()?;
        // Two releases may each have stored one map's settings, and the later keeps more of them.
        Ok(newest.zip(all.into_iter().max_by_key(|&(bytes, _)| bytes).map(|(_, settings)| settings)))
    }
}

#[derive(Default)]
pub struct SettingsNote {
    /// Under the map of this epoch.
    content: (Epoch, Vec<u8>),
    checked_at: Option<Instant>,
}

impl SettingsNote {
    /// Makes the next check ask the archive.
    pub fn doubt(&mut self) {
        self.checked_at = None;
    }

    /// Fails if the archive knows of more removals than this map. Brings its note up to date if the map is newer.
    pub fn check(&mut self, archive: &Archive, map: &Map) -> Result<(), ShippingError> {
        if self.content.0 != map.epoch() {
            let (_, earlier) =
                std::mem::replace(&mut self.content, (map.epoch(), encode(Some(archive), map)));
            self.checked_at.take_if(|_| earlier != self.content.1);
        }
        if self.checked_at.is_some_and(|at| at.elapsed() < CHECKED_EVERY) {
            return Ok(());
        }
        let (began, number) = (Instant::now(), note_number(map));
        match archive.notes(NoteKind::Settings)?.pop() {
            Some(note) if note.number >> EPOCH_BITS > map.removals() => {
                return Err(ShippingError::MissedRemoval);
            }
            Some(note) if note.number > number => {}
            Some(note)
                if note.number >> EPOCH_BITS == map.removals()
                    && archive.note(note).is_ok_and(|content| *content == self.content.1) => {}
            _ => _ = archive.put_note(NoteKind::Settings, number, &self.content.1)?,
        }
        self.checked_at = Some(began);
        Ok(())
    }
}

/// Stores each change of the settings. A revocation cannot wait for the next slice, since an outage may hold back all of those.
pub(super) fn keep_stored(link: &Link) {
    let (mut epoch, mut stored) = (Epoch::default(), None);
    while link.line.lock().inbox.is_some() {
        let map = link.map();
        if epoch != map.epoch() {
            let content = Some((map.archive().map(|it| it.destination.tick), encode(None, &map)));
            let store = || SettingsNote::default().check(&link.access.open(&map, &link.destination())?, &map);
            match if content == stored { Ok(()) } else { store() } {
                Ok(()) => (epoch, stored) = (map.epoch(), content),
                Err(error) => tracing::debug!(%error, "the archive has yet to get the newest settings"),
            }
        }
        thread::sleep(WAKE_EVERY);
    }
}

fn note_number(map: &Map) -> u64 {
    map.removals() << EPOCH_BITS | map.epoch().0
}

fn encode(archive: Option<&Archive>, map: &Map) -> Vec<u8> {
    let (settings, removed_names) = (map.settings().clone(), map.removed_names().map(String::from).collect());
    let tick = map
        .archive()
        .map(|set| set.destination.tick)
        .filter(|&tick| archive.is_some_and(|it| it.tick() != tick));
    let kept = map.ranges().filter(|range| range.boundary() == Boundary::Operator);
    let kept = ArchivedSettings {
        settings,
        verify_all_writes: map.verifies_all_writes(),
        removed_names,
        revoked: map.revoked().clone(),
        kept_starts: kept.map(|range| range.span.start.to_vec()).collect(),
        quotas: map.quotas().map(|(caller, quota)| (caller.into(), quota)).collect(),
        auto_limits: Some(map.auto_limits()).filter(|&auto| {
            map.version().has_wide_ranges() && auto != AutoLimits::of(&map.settings().autopilot)
        }),
        tick_ms: tick.map(|tick| tick.as_millis() as u32),
    };
    serde_json::to_vec(&kept).expect("it has only names and numbers")
}

#[cfg(test)]
mod tests {
    use tessera_archive::Options;
    use tessera_map::{Candidate, Change, Profile};
    use tessera_model::{ClusterId, NodeId, Span};

    use super::*;

    #[test]
    fn a_note_of_the_last_release_does_not_hide_the_quotas_of_its_epoch() {
        let folder = tempfile::tempdir().unwrap();
        for rows in 1..10 {
            let url = format!("file://{}/{rows}", folder.path().display());
            let archive = Archive::create(&url, ClusterId(1), Options::new(|_| true)).unwrap();
            let without = Map::found(ClusterId(1), Settings::default(), vec![], vec![]);
            let quota = Quota { requests: None, rows: std::num::NonZeroU64::new(rows) };
            for map in [without.clone(), without.with_quotas([("reports".into(), quota)].into())] {
                SettingsNote::default().check(&archive, &map).unwrap();
            }
            assert_eq!(
                ArchivedSettings::read(&archive).unwrap().unwrap().quotas.get("reports"),
                Some(&quota)
            );
        }
    }

    #[test]
    fn a_removal_is_archived_without_its_seal_and_stops_a_node_that_missed_it() {
        const SEAL: u64 = 987_654_321_123;
        let founder = |token| {
            let [peer_address, client_address, http_address] = [(); 3].map(|()| format!("a{token}").into());
            let profile = Profile {
                name: format!("n{token}"),
                zone: "z".into(),
                peer_address,
                client_address,
                http_address,
            };
            Candidate { profile, token }
        };
        let layout = [Span::data(), Span::system()].map(|span| (span, (1..=3).map(NodeId).collect()));
        let before =
            Map::found(ClusterId(1), Settings::default(), (1..=4).map(founder).collect(), layout.into());
        let removal =
            Change::Revoke { name: "n4".into(), member: Some(NodeId(4)), removal_secret: Some(SEAL) };
        let after = before.advance(&before.draft([&removal]).0.unwrap()).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let url = format!("file://{}", folder.path().display());
        let archive = Archive::create(&url, ClusterId(1), Options::new(|_| true)).unwrap();

        let [mut deceived, mut informed] = [(); 2].map(|()| SettingsNote::default());
        deceived.check(&archive, &before).unwrap();
        informed.check(&archive, &before).unwrap();
        informed.check(&archive, &after).unwrap();
        deceived.doubt();
        for _try in 0..2 {
            assert!(matches!(deceived.check(&archive, &before), Err(ShippingError::MissedRemoval)));
        }
        let [_, newest] = archive.notes(NoteKind::Settings).unwrap()[..] else {
            panic!("there are not two notes")
        };
        let text = String::from_utf8(archive.note(newest).unwrap().to_vec()).unwrap();
        assert!(text.contains(r#""removed_names":["n4"]"#) && !text.contains(&SEAL.to_string()), "{text}");
    }
}
