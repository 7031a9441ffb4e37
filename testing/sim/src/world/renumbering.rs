//! Machines that start at new addresses.

use tessera_map::Address;

use super::{Happening, World};
use crate::breach::Checked;
use crate::id::MachineId;

impl World {
    /// A node without a place knows only the seeds that it was started with, so those stay where they are.
    pub fn consider_renumbering(&mut self, id: MachineId) {
        let is_member = self.machines[id].node.is_some();
        let are_all_placed = self.running().all(|(_, process)| process.map.is_some());
        if self.plan.renumbers
            && self.is_stormy()
            && is_member
            && are_all_placed
            && !(self.is_truce() && self.has_another_moved(id))
            && self.rng.bool()
        {
            self.renumber(id);
        }
    }

    /// Two machines at addresses that the map lacks cannot reach each other, and in a truce no witness may be out of reach.
    fn has_another_moved(&self, id: MachineId) -> bool {
        self.machines.iter().filter(|other| other.id != id).any(|other| {
            let member =
                self.monitor.newest.as_ref().zip(other.node).and_then(|(map, node)| map.member(node));
            member.is_some_and(|member| member.profile.peer_address != other.address)
        })
    }

    pub fn renumber(&mut self, id: MachineId) {
        let machine = &self.machines[id];
        let longest = machine.former_addresses.iter().fold(&machine.address, Ord::max);
        self.move_to(id, format!("{longest}+").into());
        self.count("fault", "renumbering", 1);
    }

    /// The manual has the operator correct `join` everywhere. This one does so only where nothing in it leads anywhere,
    /// and no peer can find the node by the map.
    pub fn correct_dead_seeds(&mut self) -> Checked {
        let answers = |seed: &Address| {
            self.running().any(|(id, _)| self.machines[id].address == *seed && !self.is_removed(id))
        };
        let is_listed = |id: MachineId| {
            let machine = &self.machines[id];
            self.monitor.newest.as_ref().zip(machine.node).is_some_and(|(map, node)| {
                map.is_present(node)
                    && map.member(node).is_some_and(|member| member.profile.peer_address == machine.address)
            })
        };
        let lost = self.running().filter(|(id, process)| {
            self.plan.renumbers && !is_listed(*id) && !process.seeds.iter().any(answers)
        });
        for id in Vec::from_iter(lost.map(|(id, _)| id)) {
            self.count("fault", "seeds-corrected", 1);
            self.crash(id, false);
            self.boot(id)?;
        }
        Ok(())
    }

    /// An empty disk takes its name only at the map's address, so that is where the operator starts it.
    pub fn restart_at_listed_address(&mut self, id: MachineId) {
        self.crash(id, false);
        let namesake = self.monitor.newest.as_ref().and_then(|map| map.member_named(&self.machines[id].name));
        if let Some(address) = namesake.map(|member| member.profile.peer_address.clone()) {
            self.move_to(id, address);
        }
        self.after(self.plan.hop, Happening::Boot(id));
    }

    pub fn move_to(&mut self, id: MachineId, address: Address) {
        note!(self, id, Fault, "moves to {address}");
        let machine = &mut self.machines[id];
        machine.former_addresses.push(std::mem::replace(&mut machine.address, address));
    }
}
