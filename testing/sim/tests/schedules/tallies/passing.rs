//! When one add may pass another, and when it may not.
