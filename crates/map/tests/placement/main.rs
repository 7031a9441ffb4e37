//! The map and the plans made from it, driven through nothing but epochs.

mod arbitrary;
mod autopilot;
mod changes;
mod cluster;
mod founding;
mod impossible;
mod load;
mod needed_disks;
mod pairs;
mod precedents;
mod random;
mod regions;
mod routing;
mod stories;
mod system_range;
mod troubles;
mod wide;
