//! What an operator may tell one node.

use tessera_model::{AttemptId, IncarnationId, NodeId, RangeId};

use crate::trust::incarnation::Trust;

/// An operator's word to one node. It is no change of the map, since the system range may be what waits for it.
#[derive(Clone, Copy, Debug)]
pub enum Overrule {
    /// The disk that this incarnation runs on is not old, unless it is trusted less than this,
    /// so the witnesses that are absent need not be waited for. No other incarnation takes notice, since it may run on
    /// another disk.
    TrustLife(IncarnationId, Trust),
    /// The disk that was set aside under this [label](crate::trust::incarnation::Shelved::label) is taken back. A member does that only if a
    /// range needs the disk.
    Reinstate(IncarnationId),
    /// The halted range goes on, whatever it has lost.
    Resume(RangeId),
    /// The range is disputed, and goes on with this node's rows.
    KeepRows(RangeId),
    /// The same, whatever the [objection](crate::mend::Objection).
    KeepRowsByForce(RangeId),
    /// Another node is about to be kept, so no other keep may succeed for now. One that is outvoted needs force.
    MakeWay { range: RangeId, keeper: NodeId, is_forced: bool },
    /// That node has not been kept after all.
    CallOffKeep { range: RangeId, keeper: NodeId },
    /// The attempt ends with no effect, wherever it waits for a part that another range has lost.
    EndOrphan(AttemptId),
}
