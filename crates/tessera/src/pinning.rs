//! Setting cores apart for protocol threads.
//!
//! A protocol thread that has a core to itself keeps that core's cache. That raised a closed loop's rate by about a tenth, and
//! gained nothing below the limit (journal/decisions/pinning.md). It is off by default: two threads that are pinned to one core each run at
//! half speed, and a process cannot see what other containers or clusters have pinned. Turn it on if the protocol thread is
//! nearly always busy, on a machine that runs nothing else.

#[cfg(target_os = "linux")]
use crate::cores;

/// With fewer, a node's other threads would lack the cores that its protocol thread leaves idle.
const CORES_PER_NODE_MIN: usize = 4;

#[derive(clap::Args)]
#[command(next_help_heading = "Resources")]
pub struct Pinning {
    /// Give the protocol thread this core to itself. Nothing else on the machine may be pinned to it
    #[arg(long, env = "TESSERA_PROTOCOL_CORES", value_name = "CORES", value_delimiter = ',')]
    protocol_cores: Vec<usize>,
    /// Keep all other threads off these cores too, such as those of other nodes' protocol threads
    #[arg(long, env = "TESSERA_AVOID_CORES", value_name = "CORES", value_delimiter = ',')]
    avoid_cores: Vec<usize>,
}

impl Pinning {
    /// Moves the process off the cores that are set apart, and returns those for its protocol threads.
    /// A node whose cores have changed since its flags were chosen must still start, so it then runs unpinned.
    pub fn set_apart(self) -> Vec<usize> {
        let (Self { protocol_cores, avoid_cores }, allowed) = (self, cores::allowed());
        let mut others = allowed.clone();
        others.retain(|core| !protocol_cores.contains(core) && !avoid_cores.contains(core));
        let are_allowed = protocol_cores.iter().all(|core| allowed.contains(core));
        if are_allowed && others == allowed {
            return vec![];
        } else if !are_allowed || others.is_empty() {
            tracing::warn!(
                ?allowed,
                "no thread is pinned; --protocol-cores must be among the allowed cores, and with --avoid-cores leave one over"
            );
            return vec![];
        }
        cores::confine_to(&others);
        protocol_cores
    }
}

/// The cores of the protocol threads of several nodes on this machine.
#[derive(Default)]
pub struct Allotment(Vec<usize>);

impl Allotment {
    /// Every second core of the first half, so that no two are halves of one physical core in either usual numbering.
    pub fn new(nodes: usize) -> Result<Self, String> {
        let (cores, needed) = (cores::usable(), nodes * CORES_PER_NODE_MIN);
        // This counts a cgroup's quota too.
        let available = std::thread::available_parallelism().map_or(1, usize::from);
        if cores.is_empty() || available < needed {
            return Err(format!(
                "--pin needs Linux and {needed} cores for {nodes} nodes, and there are {available}"
            ));
        }
        Ok(Self(cores.into_iter().skip(1).step_by(2).take(nodes).collect()))
    }

    /// For `tessera serve`. A node that was added later only keeps off the others' cores.
    pub fn options(&self, node_index: usize) -> Vec<String> {
        let all = self.0.iter().map(usize::to_string).reduce(|list, core| format!("{list},{core}"));
        let own = self.0.get(node_index).map(|core| format!("--protocol-cores={core}"));
        own.into_iter().chain(all.map(|all| format!("--avoid-cores={all}"))).collect()
    }
}

#[cfg(not(target_os = "linux"))]
mod cores {
    pub use self::allowed as usable;

    pub fn allowed() -> Vec<usize> {
        vec![]
    }

    pub fn confine_to(_: &[usize]) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_node_has_its_own_core_and_avoids_all_that_are_set_apart() {
        let options = |index| Allotment(vec![1, 3]).options(index).join(" ");
        assert_eq!(options(1), "--protocol-cores=3 --avoid-cores=1,3");
        assert_eq!(options(2), "--avoid-cores=1,3");
        assert!(Allotment::default().options(0).is_empty());
    }
}
