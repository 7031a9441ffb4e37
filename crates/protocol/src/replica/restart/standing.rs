//! Whether a replica may act at all: its peers must have vouched for its disk, and its range must not be in doubt.
//!
//! A replica that starts goes on without a holder that is absent. If that holder returns and shows that the
//! replica's disk was old, writes may have been lost meanwhile, and nothing says which. Every further answer
//! could build on the loss, so the range *halts* until an operator has it resume. That travels with the
//! floors and not in the map, because the system range may be among those that halt.

use tessera_map::majority;
use tessera_model::Timestamp;

use crate::context::Context;
use crate::format::message::Halt;
use crate::replica::floors::FloorTracker;
use crate::replica::group::Group;

#[derive(Default)]
pub(in crate::replica) struct Standing {
    vouched: bool,
    /// The last incarnation of its node in which it ended its recollection without some holder's answer.
    went_without: Option<u64>,
    halt: Halt,
}

/// Vouching.
impl Standing {
    /// Until then the replica does nothing.
    pub fn is_vouched(&self) -> bool {
        self.vouched
    }

    /// It is vouched for if a majority of each of its sets has this incarnation on its disk, and the range is not in doubt.
    /// It must have ended its recollection.
    pub fn check_vouchers(&mut self, context: &Context, group: &Group) {
        let vouches = |node| {
            node == context.me || context.node.links.get(node).is_some_and(|link| link.session.has_met_us())
        };
        let mut sets = group.range.generations().flat_map(|generation| generation.sets_to_greet(context.me));
        self.vouched = !self.is_halted()
            && !context.map.is_lost(&group.range)
            && sets.all(|set| !set.contains(&context.me) || majority(set, vouches));
    }

    pub fn unvouch(&mut self) {
        self.vouched = false;
    }

    pub fn went_without(&self) -> Option<u64> {
        self.went_without
    }

    pub fn go_without_a_holder(&mut self, context: &Context) {
        self.went_without = Some(context.node.chain.current().number);
    }

    pub fn restore(&mut self, went_without: Option<u64>, halt: Halt) {
        (self.went_without, self.halt) = (went_without, halt);
    }

    pub fn inherit(&mut self, former: &Standing) {
        self.went_without = self.went_without.max(former.went_without);
        self.join_halt(former.halt);
    }
}

/// Halting.
impl Standing {
    pub fn halt(&self) -> Halt {
        self.halt
    }

    pub fn is_halted(&self) -> bool {
        self.halt.is_on()
    }

    /// Returns whether it was news.
    pub fn join_halt(&mut self, news: Halt) -> bool {
        let halt = self.halt.join(news);
        std::mem::replace(&mut self.halt, halt) != halt
    }

    /// Whether the replica has gone on without a holder, in this incarnation of its node or a later one.
    pub fn is_spoilt_since(&self, incarnation: u64) -> bool {
        self.went_without.is_some_and(|last| last >= incarnation)
    }

    pub fn halt_now(&self, context: &Context) -> Halt {
        self.halt_at(context.clock.time().max(self.halt.lifted.next()))
    }

    pub fn halt_at(&self, raised: Timestamp) -> Halt {
        Halt { raised, ..self.halt }
    }

    /// What lifts the halt, if there is one.
    pub fn resumption(&self, context: &Context) -> Option<Halt> {
        let Halt { raised, .. } = self.halt;
        self.is_halted().then(|| Halt { raised, lifted: raised.max(context.clock.time()) })
    }

    /// Whether the halt would be lost with this node's disk.
    pub fn alone_knows_of_halt(&self, context: &Context, floors: &FloorTracker) -> bool {
        let mut others = floors.reports().filter(|(node, _)| *node != context.me);
        self.is_halted() && !others.any(|(_, report)| report.halt.raised >= self.halt.raised)
    }
}
