//! Queued messages. Most stay in their packets, to be decoded by the thread that takes them.

use tessera_model::{NodeId, Timestamp};

use crate::HashMap;
use crate::format::attempt::ShareId;
use crate::format::message::{Message, Packed, Sealed, ToShare};

/// Those that a queue refers to, with their senders.
#[derive(Default)]
pub(crate) struct Packets(Vec<(NodeId, Sealed)>);

#[derive(Clone, Copy)]
pub(crate) enum Input {
    Packed { packet: usize, start: usize },
    Decoded(usize),
}

impl Packets {
    #[inline]
    pub fn refer_to(&mut self, from: NodeId, packet: &Sealed, message: Packed) -> Input {
        if !self.0.last().is_some_and(|(_, last)| last.is(packet)) {
            self.0.push((from, packet.clone()));
        }
        Input::Packed { packet: self.0.len() - 1, start: packet.start_of(message) }
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

impl Input {
    #[inline]
    pub fn share(self, packets: &Packets, decoded: &[(NodeId, Option<Message>)]) -> Option<ShareId> {
        match self {
            Self::Packed { packet, start } => packets.0[packet].1.at(start).share(),
            Self::Decoded(index) => match decoded[index].1 {
                Some(Message::Share(id, _)) => Some(id),
                _ => None,
            },
        }
    }

    /// Interleaves the senders' inputs so that shares get their votes in the order of their ids. One that came behind a
    /// later rival would lose the fast path. Each sender's inputs keep their order, as if its packets had come at other times.
    pub fn interleave<T: Copy>(
        inputs: &mut [(T, Self)],
        packets: &Packets,
        decoded: &[(NodeId, Option<Message>)],
    ) {
        if inputs.iter().filter_map(|(_, input)| input.offer(packets, decoded).1).is_sorted() {
            return;
        }
        let mut latest = HashMap::<NodeId, Timestamp>::default();
        let mut timed = Vec::from_iter(inputs.iter().map(|&(to, input)| {
            let (from, offer) = input.offer(packets, decoded);
            let time = latest.entry(from).or_default();
            *time = offer.unwrap_or_default().max(*time);
            (*time, (to, input))
        }));
        timed.sort_by_key(|&(time, _)| time);
        inputs.iter_mut().zip(timed).for_each(|(place, (_, input))| *place = input);
    }

    /// The sender, and the time of the attempt if it asks for a vote.
    #[inline]
    fn offer(self, packets: &Packets, decoded: &[(NodeId, Option<Message>)]) -> (NodeId, Option<Timestamp>) {
        match self {
            Self::Packed { packet, start } => {
                let (from, messages) = &packets.0[packet];
                (*from, messages.at(start).offered().map(|attempt| attempt.time))
            }
            Self::Decoded(index) => match decoded[index] {
                (from, Some(Message::Share(id, ToShare::PreAccept(_)))) => (from, Some(id.attempt.time)),
                (from, _) => (from, None),
            },
        }
    }

    /// The sender, and the message unless that is malformed.
    #[inline(always)]
    pub fn take(
        self,
        packets: &Packets,
        decoded: &mut [(NodeId, Option<Message>)],
    ) -> (NodeId, Option<Message>) {
        match self {
            Self::Packed { packet, start } => {
                let (from, messages) = &packets.0[packet];
                (*from, messages.at(start).unpack_possible())
            }
            Self::Decoded(index) => (decoded[index].0, decoded[index].1.take()),
        }
    }
}

#[cfg(test)]
mod tests {
    use tessera_model::{Epoch, GenerationId, Key, Request, RequestId, Uuid};

    use super::*;
    use crate::format::attempt::{Route, Share};

    fn offer(time: u64) -> Message {
        let id = ShareId::bound(GenerationId(1), Timestamp(time));
        let body = Request::Close(RequestId { home: Key::new("k"), uuid: Uuid([7; 16]) }).into();
        let route = Route::new([id.generation].into_iter(), 2);
        let share = Share {
            id,
            epoch: Epoch(1),
            route,
            local: false,
            read_only: false,
            ageing: Default::default(),
            body,
        };
        Message::Share(id, ToShare::PreAccept(share))
    }

    #[test]
    fn shares_go_by_their_ids_as_far_as_each_senders_order_allows() {
        let other = || Message::Welcome;
        let sent = [
            (1, other()),
            (1, offer(30)),
            (1, other()),
            (1, offer(5)),
            (2, offer(10)),
            (2, offer(40)),
            (3, offer(20)),
        ];
        let decoded = sent.map(|(from, message)| (NodeId(from), Some(message)));
        let mut inputs = Vec::from_iter((0..decoded.len()).map(|index| (index, Input::Decoded(index))));
        Input::interleave(&mut inputs, &Packets::default(), &decoded);
        assert!(inputs.iter().map(|(index, _)| *index).eq([0, 4, 6, 1, 2, 3, 5]));
    }
}
