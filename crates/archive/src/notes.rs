//! Small objects beside the rows. Like all others they never change, and are named by their hash.

use serde::{Deserialize, Serialize};
use tessera_model::{ClusterId, Opaque, Timestamp};

use crate::format::{self, name};
use crate::{Archive, Error, Format, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NoteKind {
    /// What one node writes and all read back, to show that their URL leads to the same place.
    Probe,
    /// What a restore keeps of the map. It must hold no secret.
    Settings,
    /// See [`Archive::plan`].
    Plan,
    /// Its number is the time below which the archive was pruned.
    Pruned,
    /// Its number is a time whose cut has all that was answered before the backup was stopped.
    Closed,
    /// Its number is the oldest time that a [node](crate::Debtor) may yet ship. The node keeps replacing it.
    Owed,
    /// Says which objects no longer count after a [recovery](crate::fence). Since cluster version 10, as is the next.
    Fence,
    /// The evidence or the draft of a recovery, which may hold rows. Its number is the time of that recovery's plan.
    Recovery,
    /// When rows went. Its number is the time up to which that is settled. Since cluster version 11.
    Calendar,
    /// A calendar whose limit held ages back. Its number is a time at which it was still the latest. Since cluster version 11.
    Stall,
}

/// Names a note.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    pub kind: NoteKind,
    pub number: u64,
    pub hash: u128,
}

impl NoteKind {
    pub(crate) fn folder(self) -> &'static str {
        match self {
            Self::Probe => "notes/probe",
            Self::Settings => "notes/settings",
            Self::Plan => "notes/plan",
            Self::Pruned => "notes/pruned",
            Self::Closed => "notes/closed",
            Self::Fence => "notes/fence",
            Self::Recovery => "notes/recovery",
            Self::Calendar => "notes/calendar",
            Self::Stall => "notes/stall",
            // Nodes may not delete below `notes/`. The dot keeps it apart from the periods.
            Self::Owed => "slices/.owed",
        }
    }
}

impl Note {
    pub(crate) fn name(self) -> String {
        format!("{}/{}-{:032x}", self.kind.folder(), name::number(self.number), self.hash)
    }
}

impl Archive {
    pub(crate) fn encode_note(&self, kind: NoteKind, number: u64, content: &[u8]) -> (Note, Vec<u8>) {
        self.encode_note_as(Format::First, kind, number, content)
    }

    fn encode_note_as(&self, format: Format, kind: NoteKind, number: u64, content: &[u8]) -> (Note, Vec<u8>) {
        let bytes = format::encode_as(format, &(self.cluster(), Opaque::new(content)));
        (Note { kind, number, hash: name::hash(&bytes) }, bytes)
    }

    pub fn put_note(&self, kind: NoteKind, number: u64, content: &[u8]) -> Result<Note> {
        self.put_note_as(Format::First, kind, number, content)
    }

    /// For content that the readers of earlier formats would misread.
    pub fn put_note_as(&self, format: Format, kind: NoteKind, number: u64, content: &[u8]) -> Result<Note> {
        let (note, bytes) = self.encode_note_as(format, kind, number, content);
        if !self.store(&note.name(), &bytes[..], bytes.len() as u64)? {
            self.note(note)?;
        }
        Ok(note)
    }

    pub fn note(&self, note: Note) -> Result<Opaque> {
        let name = note.name();
        let bytes = self.wait(self.bucket.get(&name))?;
        if name::hash(&bytes) != note.hash {
            return Err(self.bucket.damaged(&name, "it does not match the hash in its name"));
        }
        let (cluster, content): (ClusterId, _) = format::decode(&self.bucket, &name, &bytes)?;
        self.check_cluster(cluster, || self.bucket.url_of(&name))?;
        Ok(content)
    }

    pub fn decoded_note<T>(&self, note: Note, decode: impl FnOnce(&[u8]) -> Option<T>) -> Result<T> {
        decode(&self.note(note)?).ok_or_else(|| Error::UnknownForm {
            object: self.bucket.url_of(&note.name()),
            what: "it cannot be decoded",
        })
    }

    /// In the order of their numbers.
    pub fn notes(&self, kind: NoteKind) -> Result<Vec<Note>> {
        let parse = |name: &str| {
            let (number, hash) = name.rsplit('/').next()?.split_once('-')?;
            Some(Note { kind, number: number.parse().ok()?, hash: u128::from_str_radix(hash, 16).ok()? })
        };
        Ok(self.wait(self.bucket.list(kind.folder(), "0"))?.iter().filter_map(|it| parse(&it.name)).collect())
    }

    pub fn delete_notes(&self, notes: &[Note]) -> Result<()> {
        self.wait(self.bucket.delete(notes.iter().map(|note| note.name()).collect()))
    }

    pub(crate) fn last_closed(&self) -> Result<Option<Timestamp>> {
        Ok(self.notes(NoteKind::Closed)?.last().map(|note| Timestamp(note.number)))
    }

    pub(crate) fn pruned_before(&self) -> Result<Timestamp> {
        Ok(Timestamp(self.notes(NoteKind::Pruned)?.last().map_or(0, |note| note.number)))
    }

    pub(crate) fn check_kept(&self, at: Timestamp) -> Result<()> {
        let before = self.pruned_before()?;
        if at < before { Err(Error::Pruned { at, before }) } else { Ok(()) }
    }
}
