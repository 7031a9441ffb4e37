//! The token that a clean stop leaves, which proves the disk to one later start (R14).
//!
//! It is the last fact of an incarnation, so a disk that has it has all that this incarnation promised. But a snapshot
//! has it too. So the system range lets only one start use it up, and until then no start from that disk goes on
//! without an absent voter, even if its anchor is there. The start that uses it up thus knows that no other has voted
//! unseen.
//!
//! The token is journaled twice. The anchor cannot cover an incarnation's last batch, so it covers an *announcement*, which binds
//! the next start as the token does and proves nothing.
//!
//! A kill does not end the proof. It holds for as long as the anchor links each start to the one that followed the stop.
//!
//! `journal/decisions/clean-stops.md` has the argument.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessera_model::{
    Answer, Guard, IncarnationId, Instant, Key, NodeId, Operation, Position, Reply, Request, Test,
    Transaction, Value, Verdict,
};

use super::incarnation::{Chain, LastSeen, Trust, UnprovenStart};

const KEY_PREFIX: &[u8] = b"\xfftoken";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StopToken {
    /// Of the incarnation that left it.
    number: u64,
    /// That incarnation has promised nothing since. Otherwise this is only the announcement.
    is_final: bool,
    /// An operator has said that no copy of the disk will be started.
    is_waived: bool,
}

impl StopToken {
    pub fn number(self) -> u64 {
        self.number
    }
}

/// The numbers of the tokens that this disk has used up.
#[derive(Default)]
pub struct UsedTokens(BTreeSet<u64>);

impl UsedTokens {
    pub fn insert(&mut self, number: u64) {
        self.0.insert(number);
    }

    /// Forgets those that are older than the chain, and returns the rest.
    pub fn keep_within(&mut self, chain: &Chain) -> BTreeSet<u64> {
        self.0.retain(|number| chain.numbered(number + 1).is_some());
        self.0.clone()
    }

    /// Whether a witness, last heard in that batch, has seen a start that lost a token to this disk, and so cast no vote
    /// unseen. If it was heard after that stop, a later incarnation may instead come from a later copy, which no token binds.
    pub fn explain(&self, seen: LastSeen, last_heard: Position, chain: &Chain) -> bool {
        let is_foreign = chain.numbered(seen.number).is_none_or(|ours| ours.id != seen.incarnation);
        let mut starts = self.0.iter().filter_map(|number| chain.numbered(number + 1));
        is_foreign
            && starts.any(|ours| {
                ours.number == seen.number || ours.number < seen.number && last_heard < ours.start
            })
    }
}

/// A member's row in the system range: the latest of its tokens that was used up, and by which incarnation. It voids
/// all earlier ones.
fn encode_use(number: u64, user: IncarnationId) -> Value {
    Value::new([&number.to_be_bytes()[..], &user.0.to_be_bytes()].concat())
}

fn decode_use(row: &[u8]) -> Option<(u64, IncarnationId)> {
    let (number, user) = row.split_first_chunk()?;
    Some((u64::from_be_bytes(*number), IncarnationId(u32::from_be_bytes(user.try_into().ok()?))))
}

/// Who has used a token up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum User {
    ThisDisk,
    /// So this disk has missed an incarnation.
    Another,
}

/// The token that a disk has, and how far this incarnation has come in using it up.
#[derive(Default)]
pub struct TokenClaim {
    unused: Option<StopToken>,
    /// The last token, if this disk has used it up and it still proves the disk.
    used: Option<StopToken>,
    /// This incarnation is the next after the clean stop, or the anchor has proved each start since that one. The token
    /// itself says nothing of what any incarnation in between has promised.
    follows_stop: bool,
    /// The batch in which this incarnation has announced a token of its own.
    announced_at: Option<Position>,
    next: Step,
    is_submitted: bool,
    resume_at: Instant,
}

#[derive(Default)]
enum Step {
    #[default]
    Read,
    /// If the row is still this.
    Write(Option<Value>),
}

impl TokenClaim {
    pub fn restore(&mut self, unused: Option<StopToken>) {
        (self.unused, self.used) = (unused, None);
    }

    pub fn restore_use(&mut self, number: u64) {
        self.used = self.unused.take_if(|token| token.number == number).or(self.used);
    }

    /// What the journal must keep. The use of a token is journaled after it.
    pub fn saved(&self) -> Option<StopToken> {
        self.unused.or(self.used)
    }

    pub fn unused(&self) -> Option<StopToken> {
        self.unused
    }

    fn inherited(&self) -> Option<StopToken> {
        self.unused.filter(|_| !self.is_announced())
    }

    /// Call it after the replay, before the chain has the new incarnation. If the anchor has proved this start, it has
    /// proved all since `last_unproven`. Returns whether the token is the last incarnation's.
    pub fn begin_incarnation(
        &mut self,
        chain: &Chain,
        trust: Trust,
        last_unproven: Option<UnprovenStart>,
    ) -> bool {
        let is_fresh = |token: StopToken| token.number == chain.current().number;
        let is_linked = |token: StopToken| {
            let starts = chain.numbered(token.number + 1).zip(last_unproven);
            trust == Trust::Whole && starts.is_some_and(|(next, last)| next.id == last.incarnation())
        };
        self.follows_stop =
            self.saved().is_some_and(|token| token.is_final && (is_fresh(token) || is_linked(token)));
        self.used = self.used.filter(|_| self.follows_stop);
        self.unused.is_some_and(is_fresh)
    }

    pub fn announce(&mut self, chain: &Chain, batch: Position) {
        self.unused = Some(StopToken { number: chain.current().number, is_final: false, is_waived: false });
        (self.announced_at, self.used) = (Some(batch), None);
    }

    pub fn is_announced(&self) -> bool {
        self.announced_at.is_some()
    }

    /// What this incarnation may leave, if its journal is synced so far.
    pub fn to_leave(&self, synced: Position) -> Option<StopToken> {
        let announced = self.unused.filter(|_| self.announced_at.is_some_and(|batch| batch <= synced))?;
        Some(StopToken { is_final: true, is_waived: false, ..announced })
    }

    /// Another start could still use the token, and so must be sure to meet a voter that has heard of this one.
    pub fn demands_witnesses(&self) -> bool {
        self.inherited().is_some_and(|token| !token.is_waived)
    }

    /// It does, or will once it is used up.
    pub fn may_prove_disk(&self) -> bool {
        self.follows_stop && !self.is_announced()
    }

    /// It stands in for the anchor.
    pub fn proves_disk(&self) -> bool {
        self.follows_stop && self.unused.is_none()
    }

    /// Returns whether that has changed anything. The token is still used up as soon as it can be.
    pub fn waive(&mut self) -> bool {
        let Some(token) = self.inherited() else { return false };
        self.unused = Some(StopToken { is_waived: true, ..token });
        !token.is_waived
    }

    /// The transaction to run now, if any.
    pub fn next_request(&mut self, me: NodeId, incarnation: IncarnationId, now: Instant) -> Option<Request> {
        let token = self.inherited().filter(|_| !self.is_submitted && self.resume_at <= now)?;
        self.is_submitted = true;
        let key = Key::new([KEY_PREFIX, &me.0.to_be_bytes()].concat());
        let (guards, operation) = match &self.next {
            Step::Read => (vec![], Operation::Get(key)),
            Step::Write(row) => {
                let test = row.clone().map_or(Test::Exists(false), Test::Equals);
                (
                    vec![Guard { key: key.clone(), test }],
                    Operation::Put(key, encode_use(token.number, incarnation)),
                )
            }
        };
        Some(Request::Transact(Transaction { id: None, guards, operations: vec![operation] }))
    }

    /// A write that has failed may yet commit, so the row is read again, from `retry_at` on.
    pub fn on_reply(&mut self, reply: &Reply, chain: &Chain, retry_at: Instant) -> Option<User> {
        self.is_submitted = false;
        let (token, step) = (self.unused?, std::mem::take(&mut self.next));
        let results = match reply {
            Ok(Answer::Ran { outcome, results }) if outcome.verdict == Verdict::Committed => results,
            _ => {
                self.resume_at = retry_at;
                return None;
            }
        };
        let user = match step {
            Step::Write(_) => User::ThisDisk,
            Step::Read => {
                let row = results.iter().flat_map(|it| &it.entries).map(|(_, row)| row.value.clone()).next();
                match row.as_deref().map(decode_use) {
                    Some(Some((number, user))) if number == token.number && chain.answers_for(user) => {
                        User::ThisDisk
                    }
                    Some(used) if used.is_none_or(|(number, _)| number >= token.number) => User::Another,
                    _ => {
                        self.next = Step::Write(row);
                        return None;
                    }
                }
            }
        };
        self.unused = None;
        self.follows_stop &= user == User::ThisDisk;
        self.used = self.follows_stop.then_some(token);
        Some(user)
    }
}

/// In a cluster, a voter of the system range that has met the first start exposes the second before the row is read.
/// The row is for when those voters have all been replaced, so it is tested alone.
#[cfg(test)]
mod tests {
    use tessera_model::{Epoch, OperationResult, Outcome, Row, Version};

    use super::*;

    struct Start(TokenClaim, Chain);

    impl Start {
        /// On a disk whose incarnation of that number has stopped cleanly.
        fn after(number: u64, id: u32) -> Self {
            let (mut claim, mut chain) = (TokenClaim::default(), Chain::default());
            (0..=number).for_each(|_| chain.push(chain.successor(IncarnationId(0), Position(1), None)));
            claim.restore(Some(StopToken { number, is_final: true, is_waived: false }));
            claim.begin_incarnation(&chain, Trust::Unproven, None);
            chain.push(chain.successor(IncarnationId(id), Position(2), None));
            Self(claim, chain)
        }

        /// Runs its next transaction on the row.
        fn step(&mut self, row: &mut Option<Value>) -> Option<User> {
            let request = self.0.next_request(NodeId(1), self.1.current().id, Instant(0));
            let Some(Request::Transact(Transaction { guards, operations, .. })) = request else { panic!() };
            let holds =
                guards.iter().all(|it| it.test == row.clone().map_or(Test::Exists(false), Test::Equals));
            if let (true, [Operation::Put(_, value)]) = (holds, &operations[..]) {
                *row = Some(value.clone());
            }
            let entry = row.clone().map(|value| (Key::new("k"), Row::new(value, Version::default())));
            let verdict = if holds { Verdict::Committed } else { Verdict::GuardFailed(0) };
            let answer = Answer::Ran {
                outcome: Outcome { verdict, epoch: Epoch(1), version: None },
                results: vec![OperationResult { entries: entry.into_iter().collect(), more: false }],
            };
            self.0.on_reply(&Ok(answer), &self.1, Instant(0))
        }
    }

    #[test]
    fn of_two_starts_that_race_for_a_token_only_one_is_proved() {
        let (row, mut first, mut second) = (&mut None, Start::after(3, 1), Start::after(3, 2));
        assert_eq!([first.step(row), second.step(row)], [None, None]);
        assert_eq!([first.step(row), second.step(row)], [Some(User::ThisDisk), None]);
        assert_eq!(second.step(row), Some(User::Another));
        assert!(first.0.proves_disk() && !second.0.proves_disk());
    }

    #[test]
    fn a_token_is_void_once_a_later_one_was_used() {
        let row = &mut Some(encode_use(4, IncarnationId(1)));
        assert_eq!(Start::after(3, 2).step(row), Some(User::Another));
        let mut later = Start::after(5, 3);
        assert_eq!([later.step(row), later.step(row)], [None, Some(User::ThisDisk)]);
    }
}
