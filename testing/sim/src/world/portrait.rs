//! How a run stands, for whoever looks into a failure.

use std::fmt::{self, Write};

use tessera_map::Map;

use super::World;
use crate::describe::{abbreviate, describe_members, describe_range};

impl World {
    /// The newest map, what clients still wait for, and all that each node can say about itself.
    pub(crate) fn portrait(&self) -> String {
        let mut text = String::new();
        self.portray(&mut text).expect("a string takes any text");
        abbreviate(&text)
    }

    fn portray(&self, text: &mut String) -> fmt::Result {
        const STUCK_SHOWN: usize = 12;
        writeln!(text, "at {:.3} ms", self.now.as_secs_f64() * 1e3)?;
        if let Some(map) = &self.monitor.newest {
            writeln!(text, "newest map e{}: {}", map.epoch(), describe_members(map))?;
            map.ranges().try_for_each(|range| writeln!(text, "  {}", describe_range(range)))?;
        }
        self.clients
            .unfinished()
            .take(STUCK_SHOWN)
            .try_for_each(|call| writeln!(text, "unfinished {call}"))?;
        for machine in &self.machines {
            let Some(process) = &machine.process else {
                writeln!(text, "{} is {}", machine.id, if machine.wanted { "down" } else { "off" })?;
                continue;
            };
            let (node, report) = (&process.node, process.node.report());
            writeln!(
                text,
                "{} is {:?} in {:?}: serving {}, {} requests, {} records, quiet {:?}, synced p{}",
                machine.id,
                report.id,
                node.map().map(Map::epoch),
                report.serving,
                report.requests,
                report.records,
                report.quiet,
                machine.disk.synced,
            )?;
            let newest = self.monitor.newest.as_ref().map(Map::epoch);
            for range in
                node.map().filter(|map| Some(map.epoch()) != newest).into_iter().flat_map(Map::ranges)
            {
                writeln!(text, "  its map: {}", describe_range(range))?;
            }
            report.ranges.iter().try_for_each(|range| writeln!(text, "  {range:?}"))?;
            node.stuck(STUCK_SHOWN).iter().try_for_each(|stuck| writeln!(text, "  {stuck:?}"))?;
        }
        Ok(())
    }
}
