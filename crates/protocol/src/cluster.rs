//! What a node does for the cluster beside transactions: it amends the map, measures and compares ranges, and backs them up.

pub(crate) mod amend;
pub(crate) mod backup;
pub(crate) mod comparer;
pub(crate) mod scrubber;
pub(crate) mod snapshots;
pub(crate) mod survey;
