//! The overload policy: what is refused, where, and on what evidence.
//!
//! An attempt that has had a vote holds up its keys until it is seen through. So an overloaded cluster stays useful
//! only if the excess is refused before that, and as early as the overload can be seen. A request meets these checks, in order:
//!
//! | who | module | refuses when |
//! |---|---|---|
//! | its node | `disk` | the node's disk has stalled, or it is busy catching up |
//! | the coordinator | `requests` | its calls have taken their memory, it is given far more than its window, or read-only scans have half of that |
//! | | `bulk` | it is large, and those in flight have taken the smaller room for such requests |
//! | the same, for each attempt | `requests` | it reaches many ranges, and the shares of others that do have taken the room for that |
//! | | `attempts` | a range has no quorum that answers and is not stranded, or the quorum's packets have piled up |
//! | | `headroom` | no quorum has room on its disks for what the attempt writes |
//! | | `scans` | the first attempt scans, and too many scans are late at every node that would read for it |
//! | | `coordinator::pages` | it scans, and the results that other attempts hold have taken their room |
//! | each replica | `replica::refusals` | its node's memory is full, its disk is behind, or a coordinator that hears far too late has a vote already |
//! | | `bulk` | the share is medium or large, and the node's records, unstored writes, unsent results and unwritten blocks together take too much |
//! | | `headroom` | its own disk has too little left of its reserve |
//! | | `appends` | the share appends to large values, and the node has many of those yet to write |
//! | | `queues` | a queue stands still or is seconds deep, the attempt would lengthen a chain, or could not pass a tally that is stuck |
//!
//! What an attempt loads, computes and sends is known only after its votes, so `context::burden` and `context::scans` pace that.
//!
//! None of it carries safety, since a slow network could do as much. Its times are in `context/timing/admission.rs`, and
//! its sizes in [`Limits`](crate::Limits). Before all this, a request waits in [lines](crate::flow) for room.

mod appends;
mod attempts;
pub(crate) mod bulk;
mod disk;
mod headroom;
mod queues;
mod requests;
mod scans;
mod stalls;

pub(crate) use self::appends::Appends;
pub(crate) use self::attempts::{Hold, check_attempt};
pub(crate) use self::bulk::Reserve;
pub(crate) use self::headroom::headroom_to_vote;
pub(crate) use self::queues::{Latecomers, insists, yields_to_tallies};
pub(crate) use self::requests::{Admission, Pass};
pub(crate) use self::scans::scans_would_wait;
pub(crate) use self::stalls::{has_stalled, is_attempt_stuck, is_overdue, patience_with_read};
