//! Messages as bytes, one after another. They are written straight into a peer's outbox, and read where they arrive.
//!
//! Each begins with a head of 32 bytes, which is all of the most common ones, and says which replica and attempt any is about.
//!
//! ```text
//! head   kind: u8 | generation: u56 | attempt: 16 bytes | a timestamp, or the length of the rest: u64
//! rest   in postcard
//! ```

use std::sync::Arc;
use std::{fmt, iter};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use tessera_model::codec::{self, Reader};
use tessera_model::warm::warm;
use tessera_model::{AttemptId, GenerationId, Timestamp};

use super::{Ballot, Decision, Message, Notice, Possible, Share, ShareId, ToProposer, ToRange, ToShare};
use crate::attempt::Manner;
use crate::body::Body;

const HEAD_BYTES: usize = 32;
/// Some thirty messages.
const RUN_BYTES: usize = 2 << 10;
/// The memory that one large packet may leave behind.
const CAPACITY_KEPT: usize = 64 << 10;

mod kind {
    pub const VOTE: u8 = 0;
    pub const ACCEPTED: u8 = 1;
    /// From here on they are for a replica.
    pub const WITNESSED: u8 = 2;
    pub const VOTED: u8 = 3;
    pub const ACCEPT: u8 = 4;
    pub const COMMIT: u8 = 5;
    /// From here on they have a rest.
    pub const PRE_ACCEPT: u8 = 6;
    pub const TO_SHARE: u8 = 7;
    /// The rest is the whole message.
    pub const OTHER: u8 = 8;
}

#[derive(Clone, Default)]
pub struct Messages(Vec<u8>);

/// The messages of a packet. The bodies among them stay where they are when they are read.
#[derive(Clone)]
pub struct Sealed(Arc<[u8]>);

/// One message, not yet decoded.
#[derive(Clone, Copy)]
pub struct Packed<'a> {
    packet: Option<&'a Arc<[u8]>>,
    head: &'a [u8; HEAD_BYTES],
    whole: &'a [u8],
}

/// The sender runs a version that this one does not understand.
pub struct Malformed;

impl Messages {
    pub fn with_capacity(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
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
            Message::Share(id, ToShare::PreAccept(ref share)) => {
                let rest = (share.epoch, &share.route, Manner::of(share), &share.body);
                return self.push_long(kind::PRE_ACCEPT, id, &rest);
            }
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
        iter::from_fn(move || Packed::read(None, &mut rest))
    }

    /// Takes them all out, in runs of about so many bytes. There is at least one run, though it be empty.
    pub fn seal(&mut self, bytes: usize) -> SmallVec<[Sealed; 1]> {
        let (mut runs, mut rest) = (SmallVec::new(), &self.0[..]);
        while runs.is_empty() || !rest.is_empty() {
            let mut after = Reader(if rest.len() > bytes { rest } else { &[] });
            while rest.len() - after.0.len() < bytes && Packed::read(None, &mut after).is_some() {}
            runs.push(Sealed(rest[..rest.len() - after.0.len()].into()));
            rest = after.0;
        }
        self.clear();
        runs
    }

    pub fn extend(&mut self, later: &Self) {
        self.0.extend_from_slice(&later.0);
    }

    pub fn clear(&mut self) {
        self.0.clear();
        self.0.shrink_to(CAPACITY_KEPT);
    }
}

impl Sealed {
    /// They are the same in memory.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Where one of its messages begins.
    #[inline]
    pub fn start_of(&self, message: Packed) -> usize {
        message.whole.as_ptr().addr() - self.0.as_ptr().addr()
    }

    #[inline(always)]
    pub fn at(&self, start: usize) -> Packed<'_> {
        Packed::read(Some(&self.0), &mut Reader(&self.0[start..])).expect("a message begins there")
    }

    pub fn weight(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Packed<'_>> + Clone {
        let mut rest = Reader(&self.0);
        iter::from_fn(move || Packed::read(Some(&self.0), &mut rest))
    }

    /// The same, in runs so short that all they need fits the processor's cache. Each brings the next into it.
    #[inline]
    pub fn runs(&self) -> impl Iterator<Item = impl Iterator<Item = Packed<'_>> + Clone> {
        let mut rest = Reader(&self.0);
        warm(&rest.0[..rest.0.len().min(RUN_BYTES)]);
        iter::from_fn(move || {
            let start = rest.0;
            warm(&start[start.len().min(RUN_BYTES)..start.len().min(2 * RUN_BYTES)]);
            while start.len() - rest.0.len() < RUN_BYTES && Packed::read(None, &mut rest).is_some() {}
            let mut run = Reader(&start[..start.len() - rest.0.len()]);
            (!run.is_empty()).then(|| iter::from_fn(move || Packed::read(Some(&self.0), &mut run)))
        })
    }
}

impl<'a> Packed<'a> {
    #[inline(always)]
    fn read(packet: Option<&'a Arc<[u8]>>, from: &mut Reader<'a>) -> Option<Self> {
        let head = from.0.first_chunk()?;
        let rest = if head[0] >= kind::PRE_ACCEPT { usize::try_from(word(head, 3)).ok()? } else { 0 };
        Some(Self { packet, head, whole: from.0.split_off(..HEAD_BYTES.checked_add(rest)?)? })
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

    /// The attempt whose share it brings for a vote.
    #[inline(always)]
    pub fn offered(self) -> Option<AttemptId> {
        (self.head[0] == kind::PRE_ACCEPT).then(|| self.id().attempt)
    }

    /// That of the replica which it is for. The rest of a [`Message::Range`] begins with 1, and then has it.
    #[inline(always)]
    pub fn generation(self) -> Option<GenerationId> {
        match (self.head[0], &self.whole[HEAD_BYTES..]) {
            (kind::OTHER, [1, rest @ ..]) => postcard::from_bytes(rest).ok(),
            _ => Some(self.share()?.generation),
        }
    }

    /// The attempt that it is about, if it is a vote or an accept for that attempt's proposer.
    #[inline(always)]
    pub fn proposed(self) -> Option<AttemptId> {
        (self.head[0] < kind::WITNESSED).then(|| self.id().attempt)
    }

    /// `None` if it is malformed or impossible.
    #[inline(always)]
    pub fn unpack_possible(self) -> Option<Message> {
        match self.unpack() {
            Ok(message) if message.is_possible() => Some(message),
            _ => None,
        }
    }

    /// Whether it is a [`Message::Proposer`] or a [`Message::Evaluated`]. A rest begins with the number of its variant.
    #[inline(always)]
    pub fn is_reply(self) -> bool {
        self.proposed().is_some()
            || self.head[0] == kind::OTHER && matches!(self.whole.get(HEAD_BYTES), Some(2 | 3))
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
            kind::PRE_ACCEPT => Message::Share(id, ToShare::PreAccept(self.pre_accept()?)),
            kind::TO_SHARE => Message::Share(id, self.rest()?),
            kind::OTHER => self.rest()?,
            _ => return Err(Malformed),
        })
    }

    #[inline(never)]
    fn pre_accept(self) -> Result<Share, Malformed> {
        let (epoch, route, manner, bytes) = self.rest()?;
        let (local, read_only, ageing) = Manner::split(manner);
        let body = self.packet.and_then(|packet| Body::within(packet, bytes)).ok_or(Malformed)?;
        Ok(Share { id: self.id(), epoch, route, local, read_only, ageing, body })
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

impl Serialize for Sealed {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

/// Only the heads are checked here, and the rests as they are read.
impl<'de> Deserialize<'de> for Sealed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let messages = Self(<&[u8]>::deserialize(deserializer)?.into());
        let is_whole = messages.iter().map(|message| message.whole.len()).sum::<usize>() == messages.weight();
        is_whole.then_some(messages).ok_or_else(|| serde::de::Error::custom("a message is cut short"))
    }
}

impl fmt::Debug for Sealed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.iter().flat_map(Packed::unpack)).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::attempt::Part;

    #[test]
    fn whom_a_message_is_for_shows_without_decoding_it() {
        let generation = GenerationId(300);
        let id = ShareId::bound(generation, Timestamp(1));
        for message in [
            Message::Share(id, ToShare::Confirm),
            Message::Range(generation, ToRange::Recollect(2)),
            Message::Range(
                generation,
                ToRange::Notice(Notice::Witnessed { id, at: Timestamp(1), voted: true }),
            ),
            Message::Proposer(id, ToProposer::Vote(Timestamp(1))),
            Message::Proposer(id, ToProposer::Declines),
            Message::Evaluated(id, Part::Lone(Default::default()), Default::default()),
            Message::Lag(2),
            Message::Welcome,
        ] {
            let mut messages = Messages::default();
            messages.push(&message);
            let packed = messages.iter().next().unwrap();
            assert_eq!(packed.is_reply(), matches!(message, Message::Proposer(..) | Message::Evaluated(..)));
            assert_eq!(
                packed.generation(),
                matches!(message, Message::Share(..) | Message::Range(..)).then_some(generation)
            );
        }
    }
}
