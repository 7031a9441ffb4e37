//! What keeps a replica from acting on a disk that may have lost promises (R14).
//!
//! After a start it first takes on what the others have promised, which is its `recollection`. Its `standing`
//! says whether its peers have since vouched for its disk, and whether the range has had to halt.

pub(super) mod doubt;
mod recollection;
mod standing;

pub(super) use self::recollection::{Recollection, goes_by_tokens, memory};
pub(super) use self::standing::Standing;
