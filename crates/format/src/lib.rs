//! All that Tessera's protocol stores or sends, and what it asks of a disk.
//!
//! The encodings name no fields, so a struct here never gains, loses or reorders one. An enum may gain a last variant,
//! which is written only once the cluster's version allows it. `testing/formats` has a sample of each.

pub mod attempt;
pub mod backup;
pub mod body;
pub mod check;
pub mod comparison;
pub mod copy_note;
pub mod delegates;
pub mod deletions;
pub mod delta_row;
pub mod disk;
pub mod disorder;
pub mod dispute;
pub mod envelope;
pub mod fact;
pub mod floor;
pub mod forward;
pub mod frontier;
pub mod hashing;
pub mod loss;
pub mod mend;
pub mod message;
pub mod missed;
pub mod omission;
pub mod outcome;
pub mod overrule;
pub mod own_rows;
pub mod preimages;
pub mod results;
pub mod route;
mod ruling;
pub mod seal;
pub mod snapshot;
pub mod stretches;
pub mod trust;
pub mod updates;
pub mod voice;
pub mod widened;
pub mod writes;
