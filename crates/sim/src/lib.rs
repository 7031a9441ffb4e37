//! A whole cluster in one thread, in simulated time. The protocol and the journal are those that
//! ship; the network, the clocks, the store, the clients and the operator are made up from a seed,
//! so a seed replays its run exactly.
//!
//! A run has three acts. The cluster is *founded*; a *storm* of faults and changes breaks over it
//! while clients work; then it must *settle*: answer everything, finish every move, forget every
//! attempt, and leave equal replicas and a history that [`tessera_check`] accepts.
//!
//! | module | job |
//! |---|---|
//! | `plan` | what a seed draws |
//! | `world` | the agenda of what happens next |
//! | `machine`, `drive`, `store`, `network` | what a node runs on |
//! | `clients`, `operator`, `comparisons`, `nemesis`, `censor`, `damage` | who acts on the cluster |
//! | `monitor`, `settle` | what must hold at each step, and at the end |
//! | `trace`, `campaign`, `script` | one seed told in full, many seeds, and a schedule by hand |
//! | `explore`, `story` | every schedule of a small story, up to some number of mishaps |

#[macro_use]
mod trace;

mod campaign;
mod censor;
mod clients;
mod comparisons;
mod damage;
mod dice;
mod drive;
mod explore;
mod machine;
mod monitor;
mod nemesis;
mod network;
mod operator;
mod plan;
mod script;
mod settle;
mod store;
mod story;
mod world;

pub use campaign::{Campaign, Findings, Run, run};
pub use explore::{Exploration, explore};
pub use machine::MachineId;
pub use network::{Parcel, RuleId};
pub use plan::{Fault, Plan};
pub use script::Script;
pub use story::Story;
pub use trace::{Line, Topic, Trace};
pub use world::Breach;
