//! What the process knows of revoked certificates, from before it has read its disk until after it has set that aside.
//!
//! The list belongs to the map. A copy lies beside the disks in the file `REVOKED`, for the times that there is no map.
//! Earlier releases neither read nor change that file, so it may be out of date, and a later map overrules it.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_map::{Map, Revoked};
use tessera_model::{ClusterId, Epoch};
use tokio::sync::watch;
use tracing::warn;

use crate::threads;

const FILE: &str = "REVOKED";

#[derive(Clone, Debug, PartialEq)]
pub enum RevocationList {
    /// No caller may be served.
    Unknown,
    /// A later one may be on the disk that is being read. Callers who are not on it may watch, and no more.
    Provisional(Revoked),
    Known(Revoked),
}

/// It is stored as JSON, so fields may be added.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Note {
    cluster: ClusterId,
    /// No older map takes a name off the list.
    since: Epoch,
    names: Revoked,
}

pub struct RevokedNames {
    path: PathBuf,
    list: watch::Sender<RevocationList>,
    state: Mutex<State>,
    /// What is known to be synced. It is held during a write, which the core thread never waits for.
    written: Mutex<Option<Note>>,
    has_caught_up: AtomicBool,
}

struct State {
    note: io::Result<Option<Note>>,
    is_candidate: bool,
}

impl RevokedNames {
    pub(crate) fn read(folder: &Path) -> Self {
        let path = folder.join(FILE);
        let note: io::Result<Option<Note>> = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        let list = match &note {
            Ok(Some(note)) => RevocationList::Provisional(note.names.clone()),
            Ok(None) | Err(_) => RevocationList::Unknown,
        };
        // An earlier process may have got no further than the rename.
        let is_synced = |_: &Note| tessera_durable::sync_folder(folder).is_ok();
        let written = note.as_ref().ok().cloned().flatten().filter(is_synced).into();
        let state = State { note, is_candidate: false }.into();
        Self { path, list: watch::Sender::new(list), state, written, has_caught_up: false.into() }
    }

    /// Whether enough peers have told the node who was revoked in its absence. Without TLS it needs none.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up.load(Ordering::Acquire)
    }

    pub(crate) fn note_caught_up(&self) {
        self.has_caught_up.store(true, Ordering::Release);
    }

    /// It changes before the map that changes it is published.
    pub fn list(&self) -> watch::Receiver<RevocationList> {
        self.list.subscribe()
    }

    /// Returns whether the list has changed.
    pub(crate) fn follow(self: &Arc<Self>, map: &Map) -> bool {
        let mut state = self.state.lock();
        state.is_candidate = false;
        let earlier =
            state.note.as_ref().ok().and_then(Option::as_ref).filter(|it| it.cluster == map.cluster());
        let note = match earlier {
            Some(note) if note.names == *map.revoked() => note.clone(),
            Some(note) if note.since > map.epoch() => Note { names: note.names.with(map.revoked()), ..*note },
            _ => Note { cluster: map.cluster(), since: map.epoch(), names: map.revoked().clone() },
        };
        let has_changed = self.publish(note.names.clone());
        if earlier != Some(&note) {
            state.note = Ok(Some(note));
            let names = self.clone();
            _ = threads::spawn("revoked", move || names.sync());
        }
        has_changed
    }

    /// The disk has been read, and has no map.
    pub(crate) fn go_without_map(&self) {
        // There may have been no room until the disk was set aside.
        self.sync();
        let mut state = self.state.lock();
        state.is_candidate = true;
        match &state.note {
            Ok(note) => _ = self.publish(note.as_ref().map(|note| note.names.clone()).unwrap_or_default()),
            Err(error) => warn!(
                "cannot read {} ({error}), so this node accepts no certificate until it has joined its cluster",
                self.path.display()
            ),
        }
    }

    /// A candidate that is given an archive's rows refuses those whom the archive's cluster refused.
    pub(crate) fn adopt(&self, names: &Revoked) {
        let state = self.state.lock();
        if let (true, Ok(note)) = (state.is_candidate, &state.note) {
            self.publish(note.as_ref().map_or_else(|| names.clone(), |note| note.names.with(names)));
        }
    }

    fn publish(&self, names: Revoked) -> bool {
        let list = RevocationList::Known(names);
        self.list.send_if_modified(|earlier| std::mem::replace(earlier, list.clone()) != list)
    }

    /// Blocks until the file has the list. False if it could not be written.
    pub fn sync(&self) -> bool {
        let mut written = self.written.lock();
        let note = self.state.lock().note.as_ref().ok().cloned().flatten();
        if note == *written {
            return true;
        }
        let bytes = serde_json::to_vec(&note).expect("it has only names and numbers");
        let result = tessera_durable::write(&self.path, &bytes).map(|()| *written = note);
        result.inspect_err(|error| warn!("could not write {}: {error}", self.path.display())).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use tessera_map::Change;

    use super::*;

    fn changed(map: &Map, is_revoked: bool) -> Map {
        let change = Change::RevokeClient { name: "bob".into(), by: "alice".into(), is_revoked };
        map.advance(&map.draft([&change]).0.unwrap()).unwrap()
    }

    #[test]
    fn a_revocation_outlasts_the_disk_and_only_a_later_map_undoes_it() {
        let folder = tempfile::tempdir().unwrap();
        let start = || Arc::new(RevokedNames::read(folder.path()));
        let first = Map::found(ClusterId(1), Default::default(), vec![], vec![]);
        let second = changed(&first, true);
        let (names, bob) = (start(), second.revoked().clone());
        assert_eq!(*names.list().borrow(), RevocationList::Unknown);
        names.follow(&second);
        assert!(names.sync());
        let stored = fs::read_to_string(folder.path().join(FILE)).unwrap();
        assert_eq!(stored, r#"{"cluster":1,"since":2,"names":["bob"]}"#);

        let names = start();
        assert_eq!(*names.list().borrow(), RevocationList::Provisional(bob.clone()));
        names.go_without_map();
        assert_eq!(*names.list().borrow(), RevocationList::Known(bob.clone()));
        names.follow(&first);
        assert_eq!(*names.list().borrow(), RevocationList::Known(bob));
        names.follow(&changed(&second, false));
        assert_eq!(*names.list().borrow(), RevocationList::Known(Revoked::default()));
        assert!(names.sync());
    }

    #[test]
    fn an_unreadable_list_is_not_an_empty_one() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(FILE), [0; 9]).unwrap();
        let names = RevokedNames::read(folder.path());
        names.go_without_map();
        assert_eq!(*names.list().borrow(), RevocationList::Unknown);
    }
}
