//! Getting an attempt decided, and what its ranges must hear of each other before they believe a verdict.

pub(crate) mod agreement;
pub(crate) mod delegation;
pub(crate) mod proposer;
