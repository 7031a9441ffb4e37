//! The small stories whose schedules are explored, and the mishaps that each may suffer.

use std::time::Duration;

use tessera_map::{Change, Reason, Step};
use tessera_model::{NodeId, RangeId};
use tessera_protocol::Timing;

use crate::plan::Plan;
use crate::script::Script;
use crate::time::{ms, us};

/// Several round trips, and too short for anyone to worry.
const BRIEF: Duration = ms(2);
/// Long enough for the others to recover an attempt.
const LONG: Duration = ms(30);
/// Long enough for the others to forget an attempt, or to finish a move.
const AGES: Duration = ms(150);

/// A departure from the schedule in which everything comes on time.
#[derive(Clone, Copy, Debug)]
pub enum Mishap {
    /// Befalls an envelope.
    Loss,
    /// Befalls an envelope, and those behind it on its link.
    Stall(Duration),
    /// Befalls the recipient of an envelope: from this one on, it is cut off from all others.
    Absence(Duration),
    /// Befalls a sync of a journal.
    SlowSync(Duration),
    /// Befalls a node just before an envelope arrives or a sync ends. It starts again after this long.
    PowerCut(Duration),
    /// The same for the sender of an envelope, which is lost with all its others that are on the way.
    CutShort(Duration),
    /// The same for all nodes, which start again at once.
    Blackout,
}

impl Mishap {
    pub fn length(self) -> Duration {
        use Mishap::*;
        match self {
            Loss | Blackout => Duration::ZERO,
            Stall(length) | Absence(length) | SlowSync(length) | PowerCut(length) | CutShort(length) => {
                length
            }
        }
    }
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Story {
    /// Nodes 1 and 2 append to one list at the same moment.
    TwoWriters,
    /// Three nodes append at the same moment: to a list, to another range's, and to both.
    ThreeWriters,
    /// One transaction on two ranges, which share two of their three nodes.
    Recovery,
    /// A range moves from 1 to 4, with one write as the move is proposed and one in its joint step.
    Move,
}

impl Story {
    /// How many mishaps the long form allows.
    pub fn depth(self) -> usize {
        match self {
            Self::TwoWriters => 3,
            Self::ThreeWriters | Self::Recovery | Self::Move => 2,
        }
    }

    pub(crate) fn plan(self) -> Plan {
        let plan = match self {
            Self::TwoWriters => Plan::calm(3, &[&[1, 2, 3]]),
            Self::ThreeWriters => Plan::calm(3, &[&[1, 2, 3], &[1, 2, 3]]),
            Self::Recovery => Plan::calm(4, &[&[1, 2, 3], &[2, 3, 4]]),
            Self::Move => Plan::calm(4, &[&[1, 2, 3]]),
        };
        let timing = Timing {
            quiet: ms(8),
            last_vote: us(500),
            lazy_sync: us(500),
            lazy_store: Duration::ZERO,
            fence: ms(32),
            quiet_fence_delay: Duration::ZERO,
            grace: ms(2),
            straggler: ms(32),
            gossip: ms(200),
            request: ms(400),
            scan: None,
            learner: ms(400),
            ..Timing::default()
        };
        Plan { timing, spares: 0, encoded: false, gather: us(50), ..plan }
    }

    pub(crate) fn mishaps(self) -> &'static [Mishap] {
        use Mishap::*;
        match self {
            Self::TwoWriters | Self::ThreeWriters => &[Loss, Stall(BRIEF), Stall(LONG), SlowSync(BRIEF)],
            Self::Recovery => &[Loss, PowerCut(Duration::ZERO), PowerCut(LONG), CutShort(LONG), Blackout],
            Self::Move => &[Stall(LONG), Absence(AGES), PowerCut(BRIEF)],
        }
    }

    /// For how long mishaps may strike.
    pub(crate) fn length(self) -> Duration {
        match self {
            Self::TwoWriters | Self::ThreeWriters => ms(20),
            Self::Recovery => ms(28),
            Self::Move => ms(100),
        }
    }

    /// Does what is due, given how many of the story's writes have been sent. Returns their calls.
    pub(crate) fn act(self, cluster: &mut Script, writes: usize) -> Vec<usize> {
        let joint = |cluster: &Script| cluster.map().moving().any(|range| range.step() == Some(Step::Joint));
        let due: &[(u32, &[&str])] = match (self, writes) {
            (Self::TwoWriters, 0) => &[(1, &["k0"]), (2, &["k0"])],
            (Self::ThreeWriters, 0) => &[(1, &["k0"]), (2, &["k0", "k1"]), (3, &["k1"])],
            (Self::Recovery, 0) => &[(1, &["k0", "k1"])],
            (Self::Move, 0) => {
                let (from, to) = (Some(NodeId(1)), Some(NodeId(4)));
                cluster.propose(2, Change::Move { range: RangeId(1), from, to, reason: Reason::Operator });
                &[(1, &["k0"])]
            }
            (Self::Move, 1) if joint(cluster) && cluster.is_running(2) => &[(2, &["k0"])],
            _ => &[],
        };
        due.iter().map(|(machine, lists)| cluster.append(*machine, lists)).collect()
    }
}
