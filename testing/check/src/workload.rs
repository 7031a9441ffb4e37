//! Makes requests whose history [`check`](crate::check) can judge.
//!
//! Each *slot* holds one group at a time: a list, a register and an account. Slots are spread over
//! the key space in order, so range boundaries can fall between and inside groups.

use std::collections::VecDeque;

use fastrand::Rng;
use strum::{EnumCount, EnumIter, IntoEnumIterator};
use tessera_model::{
    Answer, Failure, Guard, Key, Operation, Reply, Request, RequestId, Row, Scan, Span, Test, Timestamp,
    Transaction, Uuid, Value, Verdict,
};

use crate::balances::{Balances, uses_balances};
use crate::group::COMMA;

#[derive(Clone, Debug)]
pub struct Keys {
    /// No other key may begin with it, and it holds no slash.
    pub prefix: String,
    /// Fewer mean more conflicts.
    pub slots: usize,
    /// After this many writes a slot gets a fresh group, so that lists stay short in a long run.
    pub writes_per_group: Option<usize>,
    /// Values of registers are padded to a random length up to this.
    pub value_bytes_max: usize,
}

impl Keys {
    const FIELDS: [&str; 3] = ["", "/account", "/register"];
    const ROUND_MAX: usize = 999_999;

    /// The keys of one slot, and of all later ones, begin at this key. A good place for a split.
    pub fn slot_start(&self, slot: usize) -> Key {
        let width = self.slots.to_string().len();
        Key::new(format!("{}{slot:0width$}", self.prefix))
    }

    pub fn span(&self) -> Span {
        Span { start: self.slot_start(0), end: self.slot_start(self.slots) }
    }

    /// The list, account and register of a group, in key order. Odd slots count their rounds
    /// down, which keeps their live group next to that of the slot before, for scans to cross.
    pub fn group(&self, slot: usize, round: usize) -> [Key; 3] {
        let round = if slot.is_multiple_of(2) { round } else { Self::ROUND_MAX - round };
        let round = self.writes_per_group.map(|_| format!(".{round:06}")).unwrap_or_default();
        let start = self.slot_start(slot);
        Self::FIELDS.map(|field| Key::new([&start, round.as_bytes(), field.as_bytes()].concat()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter)]
pub enum Shape {
    /// Appends to a few lists, and nothing else.
    Append,
    /// Appends among gets and scans, which see them.
    Mixed,
    /// Puts and deletes.
    Register,
    /// Moves money if there is enough, or pays some in.
    Transfer,
    /// Writes to one group if another is as it was last read, or passes some other test. Some have a
    /// premise, and are tried again under the same id if it fails.
    Guarded,
    /// Appends, then fails by an overflow.
    Doomed,
    ReadOne,
    ReadMany,
    Scan,
    /// Asks about an earlier id, sends it again, or uses it for something else.
    Revisit,
}

#[derive(Clone, Debug)]
pub struct Mix {
    /// By [`Shape`].
    pub weights: [u32; Shape::COUNT],
    /// The most groups that one transaction names.
    pub groups_max: usize,
    /// Writes that are sent together with a copy, a close or a peek.
    pub raced_percent: u32,
    /// Requests that come with a burst of quiet adds, which can pass one another.
    pub quiet_percent: u32,
    /// All those adds have one balance in common, and so can form stars.
    pub merchant: bool,
    /// Some transactions have the guard `before_unix_ms`.
    pub deadlines: bool,
}

impl Default for Mix {
    fn default() -> Self {
        Self {
            weights: [4, 3, 2, 3, 2, 1, 3, 2, 2, 1],
            groups_max: 3,
            raced_percent: 10,
            quiet_percent: 15,
            merchant: false,
            deadlines: true,
        }
    }
}

impl Mix {
    /// Leaves out some shapes altogether, since a bug that needs a few shows sooner without the rest.
    pub fn draw(rng: &mut Rng) -> Self {
        let mut weights = Self::default().weights.map(|weight| weight * rng.u32(0..3));
        weights[Shape::Append as usize] += 1;
        Self {
            weights,
            groups_max: rng.usize(2..=4),
            raced_percent: [0, 5, 30][rng.usize(..3)],
            ..Self::default()
        }
    }
}

struct Slot {
    round: usize,
    writes: usize,
    keys: [Key; 3],
}

/// One for a whole history, shared by its clients.
pub struct Workload {
    keys: Keys,
    mix: Mix,
    rng: Rng,
    slots: Vec<Slot>,
    balances: Balances,
    /// Numbers the writes. A write's id ends in its number, and its words begin with it.
    written: u32,
    recent_rows: VecDeque<(Key, Row)>,
    recent_writes: VecDeque<Transaction>,
    /// Ids that a transaction is known to have used up.
    recent_spent: VecDeque<RequestId>,
    /// Tries that are not known to be stale, and the ids of those that are.
    recent_tries: VecDeque<Transaction>,
    recent_stale: VecDeque<RequestId>,
}

impl Workload {
    const REMEMBERED: usize = 16;

    pub fn new(keys: Keys, mix: Mix, seed: u64) -> Self {
        Self {
            slots: (0..keys.slots)
                .map(|slot| Slot { round: 0, writes: 0, keys: keys.group(slot, 0) })
                .collect(),
            balances: Balances::new(&keys.prefix, mix.merchant, seed),
            keys,
            mix,
            rng: Rng::with_seed(seed),
            written: 0,
            recent_rows: VecDeque::new(),
            recent_writes: VecDeque::new(),
            recent_spent: VecDeque::new(),
            recent_tries: VecDeque::new(),
            recent_stale: VecDeque::new(),
        }
    }

    /// The keys of the bursts of quiet adds.
    pub fn balances(&self) -> &[Key] {
        self.balances.keys()
    }

    /// A few requests, to be sent at once to different nodes. `now` dates their ids.
    pub fn next(&mut self, now: Timestamp) -> Vec<Request> {
        let mut requests = self.next_for_groups(now, None);
        for transaction in self.balances.burst(self.mix.quiet_percent) {
            self.written += 1;
            requests
                .push(Request::Transact(Transaction { id: self.id_for(&transaction, now), ..transaction }));
        }
        requests
    }

    /// The same without quiet adds. A new transaction among them also gets this `deadline`.
    pub fn next_for_groups(&mut self, now: Timestamp, deadline: Option<Guard>) -> Vec<Request> {
        let mut lot = self.rng.u32(..self.mix.weights.iter().sum::<u32>());
        let drawn =
            |&shape: &Shape| lot.checked_sub(self.mix.weights[shape as usize]).map(|l| lot = l).is_none();
        let shape = Shape::iter().find(drawn).unwrap_or(Shape::Append);
        if let Some(request) = (shape == Shape::Revisit).then(|| self.revisit()).flatten() {
            return vec![request];
        }
        let mut transaction = self.transaction(shape);
        if self.mix.deadlines && self.written % 8 == 3 {
            transaction.guards.push(Self::deadline(self.written / 8, now));
        }
        transaction.guards.extend(deadline);
        let is_try = transaction.guards.iter().any(Guard::is_premise);
        let open = self.recent_stale.pop_back_if(|_| is_try);
        let Some(id) = open.or_else(|| self.id_for(&transaction, now)) else {
            return vec![Request::Transact(transaction)];
        };
        transaction.id = Some(id.clone());
        if is_try {
            remember(&mut self.recent_tries, transaction.clone());
        }
        remember(&mut self.recent_writes, transaction.clone());
        let request = Request::Transact(transaction);
        let rival = (self.rng.u32(..100) < self.mix.raced_percent).then(|| match self.rng.u32(..5) {
            0 | 1 => request.clone(),
            2 | 3 => Request::Close(id),
            _ => Request::Peek(id),
        });
        [request].into_iter().chain(rival).collect()
    }

    /// One of several, in turn: some are always met or missed, and the others fall about when the transaction runs.
    pub fn deadline(turn: u32, now: Timestamp) -> Guard {
        let now = now.0 / 1_000_000;
        let deadlines = [now + 1, now + 10_000, now + 3, u64::MAX, now + 100, 0];
        Guard::before(deadlines[turn as usize % deadlines.len()])
    }

    /// Learns versions to guard on, ids to try again, and ids to misuse.
    pub fn observe(&mut self, request: &Request, reply: &Reply) {
        if let (Request::Transact(stale), Err(Failure::Stale)) = (request, reply)
            && let Some(place) = self.recent_tries.iter().position(|it| it.operations == stale.operations)
            && let Some(id) = self.recent_tries.remove(place).and_then(|it| it.id)
        {
            remember(&mut self.recent_stale, id);
        }
        let (Request::Transact(transaction), Ok(Answer::Ran { outcome, results })) = (request, reply) else {
            return;
        };
        match &transaction.id {
            _ if uses_balances(transaction) => {}
            Some(_) if outcome.verdict == Verdict::Cancelled => {}
            Some(id) => remember(&mut self.recent_spent, id.clone()),
            None => (results.iter().flat_map(|result| &result.entries))
                .filter(|(key, _)| !key.ends_with(Keys::FIELDS[1].as_bytes()))
                .for_each(|entry| remember(&mut self.recent_rows, entry.clone())),
        }
    }

    /// Whether sending the request again could get a better reply.
    pub fn worth_resending(reply: &Reply) -> bool {
        !matches!(
            reply,
            Ok(_)
                | Err(Failure::IdReused
                    | Failure::IdExpired
                    | Failure::IdAhead
                    | Failure::Stale
                    | Failure::NoLifetimes)
        )
    }

    /// Reads every group and balance. Send these after all other calls have ended, each until it is answered.
    pub fn final_reads(&self) -> Vec<Request> {
        let rounds =
            self.slots.iter().enumerate().flat_map(|(n, slot)| (0..=slot.round).map(move |r| (n, r)));
        let keys: Vec<_> = rounds.flat_map(|(slot, round)| self.keys.group(slot, round)).collect();
        let read = |keys: &[Key]| Transaction {
            operations: keys.iter().cloned().map(Operation::Get).collect(),
            ..Transaction::default()
        };
        let balances = (self.written > 0 && self.mix.quiet_percent > 0).then(|| self.balances.read_all());
        keys.chunks(16 * Keys::FIELDS.len()).map(read).chain(balances).map(Request::Transact).collect()
    }

    fn revisit(&mut self) -> Option<Request> {
        let earlier = self.rng.choice(&self.recent_writes)?.clone();
        Some(match self.rng.u32(..4) {
            0 => Request::Close(earlier.id?),
            1 => Request::Peek(earlier.id?),
            2 => Request::Transact(earlier),
            _ => {
                let id = self.rng.choice(&self.recent_spent).cloned()?;
                let shape = if self.rng.bool() { Shape::Append } else { Shape::Guarded };
                Request::Transact(Transaction { id: Some(id), ..self.transaction(shape) })
            }
        })
    }

    fn transaction(&mut self, shape: Shape) -> Transaction {
        let mut draft = Transaction::default();
        self.written += u32::from(!matches!(shape, Shape::ReadOne | Shape::ReadMany | Shape::Scan));
        let count = self.rng.usize(1..=self.mix.groups_max);
        match shape {
            Shape::Append | Shape::Revisit => (0..count).for_each(|_| drop(self.write(&mut draft))),
            Shape::Mixed => {
                for _ in 0..count {
                    self.write(&mut draft);
                    draft.operations.push(if self.rng.u32(..4) == 0 { self.scan() } else { self.get() });
                }
                self.rng.shuffle(&mut draft.operations);
            }
            Shape::Register => (0..count).for_each(|_| self.write_register(&mut draft)),
            Shape::Transfer => self.transfer(&mut draft),
            Shape::Guarded => {
                draft.guards = (0..count.min(2)).map(|_| self.guard()).collect();
                if let Some((key, row)) = self.recent_rows.back().filter(|_| self.rng.bool()) {
                    let test = Test::Premise(Value::new(row.version.to_bytes()));
                    draft.guards[0] = Guard { key: key.clone(), test };
                }
                self.write_register(&mut draft);
            }
            Shape::Doomed => {
                self.write(&mut draft);
                let [_, account, _] = self.write(&mut draft);
                draft.operations.extend(vec![Operation::Add(account, i64::MAX); 2]);
            }
            Shape::ReadOne => draft.operations.push(self.get()),
            Shape::ReadMany => {
                draft.guards.extend((self.rng.u32(..8) == 0).then(|| self.guard()));
                draft.operations = (0..=count).map(|_| self.get()).collect();
            }
            Shape::Scan => draft.operations = (0..count.div_ceil(2)).map(|_| self.scan()).collect(),
        }
        draft
    }

    fn id_for(&mut self, transaction: &Transaction, now: Timestamp) -> Option<RequestId> {
        let written = transaction.operations.iter().find(|operation| operation.writes())?.key()?.clone();
        let home = if self.rng.u32(..4) == 0 { self.key() } else { written };
        let (millis, random) = (u128::from(now.0 / 1_000_000), u128::from(self.rng.u32(..1 << 30)));
        let uuid = millis << 80 | 7 << 76 | 2 << 62 | random << 32 | u128::from(self.written);
        Some(RequestId { home, uuid: Uuid(uuid.to_be_bytes()) })
    }

    /// Appends to some group's list, which entitles the transaction to write the keys returned.
    fn write(&mut self, draft: &mut Transaction) -> [Key; 3] {
        let number = self.rng.usize(..self.slots.len());
        let slot = &mut self.slots[number];
        if self.keys.writes_per_group == Some(slot.writes) && slot.round < Keys::ROUND_MAX {
            let round = slot.round + 1;
            *slot = Slot { round, writes: 0, keys: self.keys.group(number, round) };
        }
        slot.writes += 1;
        let again = draft.operations.iter().any(|operation| operation.key() == Some(&slot.keys[0]));
        let word = format!("{}{}{}", self.written, if again { "+" } else { "" }, char::from(COMMA));
        draft.operations.push(Operation::Append(slot.keys[0].clone(), Value::new(word)));
        slot.keys.clone()
    }

    fn write_register(&mut self, draft: &mut Transaction) {
        let [_, _, register] = self.write(draft);
        draft.operations.push(if self.rng.u32(..5) < 2 {
            Operation::Delete(register)
        } else {
            let padding = "_".repeat(self.rng.usize(..=self.keys.value_bytes_max));
            Operation::Put(register, Value::new(format!("{padding}v{}", self.written)))
        });
    }

    fn transfer(&mut self, draft: &mut Transaction) {
        let amount = self.rng.i64(1..10);
        let add = if self.written.is_multiple_of(2) { Operation::Add } else { Operation::QuietAdd };
        if self.rng.u32(..3) > 0 {
            let [_, payer, _] = self.write(draft);
            draft.guards.push(Guard { key: payer.clone(), test: Test::AtLeast(amount) });
            draft.operations.push(add(payer, -amount));
        }
        let [_, payee, _] = self.write(draft);
        draft.operations.push(add(payee, amount));
    }

    fn guard(&mut self) -> Guard {
        let (key, test) = match (self.rng.u32(..8), self.rng.choice(&self.recent_rows).cloned()) {
            (0..3, Some((key, row))) => (key, Test::Version(Value::new(row.version.to_bytes()))),
            (3, Some((key, row))) => (key, Test::Equals(row.value)),
            (4, _) => (self.key(), Test::Version(Value::default())),
            (5, _) => (self.key(), Test::AtMost(self.rng.i64(0..20))),
            _ => (self.key(), Test::Exists(self.rng.u32(..4) > 0)),
        };
        Guard { key, test }
    }

    fn key(&mut self) -> Key {
        let slot = &self.slots[self.rng.usize(..self.slots.len())];
        slot.keys[self.rng.usize(..4) % 3].clone()
    }

    fn get(&mut self) -> Operation {
        Operation::Get(self.key())
    }

    /// One in a few has its bounds the wrong way round, or takes in every slot.
    fn scan(&mut self) -> Operation {
        let (one, other) = (self.key(), self.key());
        let span = match self.rng.u32(..12) {
            0 => Span { start: one, end: other },
            1 | 2 => self.keys.span(),
            3 => Span { start: one, ..self.keys.span() },
            _ => Span { end: Key::new([&**(&one).max(&other), &[0]].concat()), start: one.min(other) },
        };
        Operation::Scan(Scan { span, limit: [1, 2, 3, 5, 24][self.rng.usize(..5)], reverse: self.rng.bool() })
    }
}

fn remember<T>(recent: &mut VecDeque<T>, item: T) {
    if recent.len() == Workload::REMEMBERED {
        recent.pop_front();
    }
    recent.push_back(item);
}
