//! The steps that span several parts of a replica. They keep no state, and reach the parts only by their surfaces.

mod abstain;
mod aftermath;
pub(super) mod delegate;
mod dispute;
mod forget;
mod halt;
mod learn;
mod read;
mod reshape;
mod start;
mod testify;
