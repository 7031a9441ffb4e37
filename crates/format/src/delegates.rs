//! Who speaks for the ranges of a write over several.

use smallvec::SmallVec;
use tessera_model::{GenerationId, NodeId};

/// A delegate and its seconder. A coordinator that has a forecast (W4) needs no seconder, and names itself twice.
pub type Pair = [NodeId; 2];

/// The delegates that one deals with. That of an attempt's first range has all the others, and they have only it.
pub type Partners = SmallVec<[(GenerationId, NodeId); 1]>;
