//! Shows that all nodes find the same place at a URL, and that a restore could read from it.

use tessera_model::ClusterId;

use crate::label::Label;
use crate::{Archive, Error, NoteKind, Options, Result};

#[derive(Clone, Copy)]
pub struct Probe {
    pub nonce: u64,
    /// The first node writes the nonce. Each other must find it, and writes it again.
    pub is_first: bool,
    /// It leaves no label. Beneath an absent mount, one would later make a node ship to its own disk.
    pub is_trial: bool,
}

impl Probe {
    /// Returns `false` if the nonce is not there. Unless it is a trial, it begins an archive where there is none.
    pub fn run(self, url: &str, cluster: ClusterId, options: Options) -> Result<bool> {
        let label = Label::new(cluster, options.period)?;
        let archive = match Archive::connect(url, options, Some(label), self.is_first) {
            Err(Error::NoArchive { .. }) if !self.is_first => return Ok(false),
            archive => archive?.of_cluster(cluster)?,
        };
        let (note, bytes) = archive.encode_note(NoteKind::Probe, self.nonce, &[]);
        let (bucket, name, length) = (&archive.bucket, note.name(), bytes.len() as u64);
        if !self.is_first && !archive.wait(bucket.has(&name))? {
            return Ok(false);
        }
        archive.wait(bucket.create(&name, &bytes[..], length))?;
        // Every reader asks for ranges, which some servers and proxies ignore.
        if archive.wait(bucket.get_range(&name, 1..length))? != bytes[1..] {
            return Err(bucket.damaged(&name, "a part of it does not read as it was written"));
        }
        if !self.is_trial {
            archive.put_label()?;
        }
        match archive.notes(NoteKind::Probe) {
            // A folder cannot be listed without its label.
            Err(Error::NoArchive { .. }) if self.is_trial => Ok(true),
            listed => Ok(listed?.contains(&note)),
        }
    }
}
