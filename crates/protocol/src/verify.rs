//! The rules by which a replica finds out that its rows are wrong, each as a type of its own.
//!
//! - `proof` has the store add some rows up, and compare them with their [seals](crate::format::seal);
//! - `mark_gate` holds back the change log's marks until the sums that no fellow has compared are proved (W11);
//! - `ordered_sums` lets fellows compare the sums of tallies that have passed one another, which spares nearly all such proofs;
//! - `conviction` is what follows from a proof that fails, and `second_opinions` is the fellows' part in that (W12);
//! - `fellow_proofs` has a witness prove its rows before an abstention lets it be believed alone (W7).

mod conviction;
mod fellow_proofs;
mod mark_gate;
mod ordered_sums;
mod proof;
mod second_opinions;

pub(crate) use self::conviction::Conviction;
pub(crate) use self::fellow_proofs::FellowProofs;
pub(crate) use self::mark_gate::MarkGate;
pub(crate) use self::ordered_sums::{OrderedSums, Place};
pub(crate) use self::proof::Proof;
pub(crate) use self::second_opinions::SecondOpinions;
