//! Messages as bytes, one after another. They are written straight into a peer's outbox, and read where they arrive.
//!
//! Each begins with a head of 32 bytes, which is all of the most common ones, and says which replica and attempt any is about.
//!
//! ```text
//! head   kind: u8 | generation: u56 | attempt: 16 bytes | a timestamp, or the length of the rest: u64
//! rest   in postcard
//! ```

use std::{fmt, iter};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tessera_model::codec::{self, Reader};
use tessera_model::{AttemptId, GenerationId, Timestamp};

use super::{Ballot, Decision, Message, Notice, ShareId, ToProposer, ToRange, ToShare};

const HEAD_BYTES: usize = 32;

mod kind {
    pub const VOTE: u8 = 0;
    pub const ACCEPTED: u8 = 1;
    /// From here on they are for a replica.
    pub const WITNESSED: u8 = 2;
    pub const VOTED: u8 = 3;
    pub const ACCEPT: u8 = 4;
    pub const COMMIT: u8 = 5;
    /// From here on they have a rest.
    pub const TO_SHARE: u8 = 6;
    /// The rest is the whole message.
    pub const OTHER: u8 = 7;
}

#[derive(Clone, Default)]
pub(crate) struct Messages(Vec<u8>);

/// One message, not yet decoded.
#[derive(Clone, Copy)]
pub(crate) struct Packed<'a> {
    head: &'a [u8; HEAD_BYTES],
    whole: &'a [u8],
}

/// The sender runs a version that this one does not understand.
pub(crate) struct Malformed;

impl Messages {
    pub fn with_capacity(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn weight(&self) -> usize {
        self.0.len()
    }

    /// Most callers know the kind, so that all but a few stores are folded away.
    #[inline(always)]
    pub fn push(&mut self, message: &Message) {
        let first = Ballot::default();
        let (kind, id, at) = match *message {
            Message::Proposer(id, ToProposer::Vote(at)) => (kind::VOTE, id, at),
            Message::Proposer(id, ToProposer::Accepted(ballot, Decision::Commit(at))) if ballot == first => {
                (kind::ACCEPTED, id, at)
            }
            Message::Range(to, ToRange::Notice(Notice::Witnessed { id, at, voted }))
                if to == id.generation =>
            {
                (if voted { kind::VOTED } else { kind::WITNESSED }, id, at)
            }
            Message::Share(id, ToShare::Accept(ballot, Decision::Commit(at))) if ballot == first => {
                (kind::ACCEPT, id, at)
            }
            Message::Share(id, ToShare::Decide(Decision::Commit(at))) => (kind::COMMIT, id, at),
            Message::Share(id, ref rest) => return self.push_long(kind::TO_SHARE, id, rest),
            _ => return self.push_long(kind::OTHER, ShareId::bound(GenerationId(0), Timestamp(0)), message),
        };
        self.push_head(kind, id, at.0);
    }

    #[inline(always)]
    fn push_head(&mut self, kind: u8, ShareId { generation, attempt }: ShareId, last: u64) {
        let mut head = [0; HEAD_BYTES];
        head[..8].copy_from_slice(&(generation.0 << 8 | u64::from(kind)).to_le_bytes());
        head[8..24].copy_from_slice(&attempt.to_bytes());
        head[24..].copy_from_slice(&last.to_le_bytes());
        self.0.extend_from_slice(&head);
    }

    #[inline(never)]
    fn push_long(&mut self, kind: u8, id: ShareId, rest: &impl Serialize) {
        self.push_head(kind, id, 0);
        let start = self.0.len();
        codec::encode(&mut self.0, rest);
        let length = (self.0.len() - start) as u64;
        self.0[start - 8..start].copy_from_slice(&length.to_le_bytes());
    }

    #[inline]
    pub fn push_packed(&mut self, message: Packed) {
        match message.whole.len() {
            HEAD_BYTES => self.0.extend_from_slice(message.head),
            _ => self.0.extend_from_slice(message.whole),
        }
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Packed<'_>> + Clone {
        let mut rest = Reader(&self.0);
        iter::from_fn(move || Packed::read(&mut rest))
    }

    /// Cuts them into runs of about so many bytes. There is at least one run, though it be empty.
    pub fn into_runs(self, bytes: usize) -> Vec<Self> {
        if self.weight() < bytes {
            return vec![self];
        }
        let mut runs: Vec<Self> = Vec::new();
        for message in self.iter() {
            match runs.last_mut().filter(|run| run.weight() < bytes) {
                Some(run) => run.push_packed(message),
                None => runs.push(Self(message.whole.into())),
            }
        }
        runs
    }
}

impl<'a> Packed<'a> {
    #[inline(always)]
    fn read(from: &mut Reader<'a>) -> Option<Self> {
        let head = from.0.first_chunk()?;
        let rest = if head[0] >= kind::TO_SHARE { usize::try_from(word(head, 3)).ok()? } else { 0 };
        Some(Self { head, whole: from.0.split_off(..HEAD_BYTES.checked_add(rest)?)? })
    }

    #[inline(always)]
    fn id(self) -> ShareId {
        let attempt = AttemptId::from_bytes(self.head[8..24].try_into().expect("16 bytes"));
        ShareId { generation: GenerationId(word(self.head, 0) >> 8), attempt }
    }

    /// The share that it is about, if it is for that share's replica.
    #[inline(always)]
    pub fn share(self) -> Option<ShareId> {
        (kind::WITNESSED..=kind::TO_SHARE).contains(&self.head[0]).then(|| self.id())
    }

    #[inline(always)]
    pub fn unpack(self) -> Result<Message, Malformed> {
        let (id, at, first) = (self.id(), Timestamp(word(self.head, 3)), Ballot::default());
        let notice =
            |voted| Message::Range(id.generation, ToRange::Notice(Notice::Witnessed { id, at, voted }));
        Ok(match self.head[0] {
            kind::VOTE => Message::Proposer(id, ToProposer::Vote(at)),
            kind::ACCEPTED => Message::Proposer(id, ToProposer::Accepted(first, Decision::Commit(at))),
            kind::WITNESSED => notice(false),
            kind::VOTED => notice(true),
            kind::ACCEPT => Message::Share(id, ToShare::Accept(first, Decision::Commit(at))),
            kind::COMMIT => Message::Share(id, ToShare::Decide(Decision::Commit(at))),
            kind::TO_SHARE => Message::Share(id, self.rest()?),
            kind::OTHER => self.rest()?,
            _ => return Err(Malformed),
        })
    }

    #[inline(never)]
    fn rest<T: Deserialize<'a>>(self) -> Result<T, Malformed> {
        postcard::from_bytes(&self.whole[HEAD_BYTES..]).map_err(|_| Malformed)
    }
}

#[inline(always)]
fn word(head: &[u8; HEAD_BYTES], index: usize) -> u64 {
    u64::from_le_bytes(head.as_chunks().0[index])
}

impl Serialize for Messages {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

/// Only the heads are checked here, and the rests as they are read.
impl<'de> Deserialize<'de> for Messages {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let messages = Self(<&[u8]>::deserialize(deserializer)?.into());
        let is_whole = messages.iter().map(|message| message.whole.len()).sum::<usize>() == messages.weight();
        is_whole.then_some(messages).ok_or_else(|| serde::de::Error::custom("a message is cut short"))
    }
}

impl fmt::Debug for Messages {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.iter().flat_map(Packed::unpack)).finish()
    }
}
