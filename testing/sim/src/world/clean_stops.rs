//! Clean stops, and a snapshot from during one that is started after the disk itself was.

use std::time::Duration;

use tessera_protocol::disk::JournalWork;
use tessera_protocol::{Overrule, Trust};

use super::{Happening, World};
use crate::breach::Checked;
use crate::describe::names;
use crate::dice::Dice;
use crate::id::MachineId;
use crate::machine::Input;
use crate::network::{Parcel, Target};
use crate::plan::Fault;

impl World {
    /// Its syncs take no time.
    pub fn prepare_stop(&mut self, id: MachineId) -> Checked {
        while self.machines[id].process.as_mut().is_some_and(|process| !process.node.prepare_stop()) {
            self.turn(id)?;
            self.sync_at_once(id)?;
        }
        Ok(())
    }

    fn sync_at_once(&mut self, id: MachineId) -> Checked {
        while self.machines[id].process.as_ref().is_some_and(|process| process.drive.syncing) {
            self.sync(id)?;
        }
        Ok(())
    }

    pub fn stop_cleanly(&mut self, id: MachineId) -> Checked {
        note!(self, id, Fault, "stops cleanly");
        self.prepare_stop(id)?;
        self.sync_at_once(id)?;
        let mut has_token = false;
        self.end_process(id, false, |node, drive| {
            if let Some(JournalWork::Append(position, entries)) = node.stop() {
                drive.journal.append(position, &entries.bytes());
                drive.journal.sync().expect("only a crash fails a sync");
                has_token = true;
            }
        });
        self.count("damage", "stop-tokens", has_token.into());
        Ok(())
    }

    /// Mostly the machine then reboots.
    fn shut_down(&mut self, id: MachineId) -> Checked {
        self.stop_cleanly(id)?;
        if self.rng.percent(70) {
            self.machines[id].anchors.clear();
        }
        Ok(())
    }

    pub fn bounce_or_restart(&mut self, id: MachineId) {
        if self.plan.stops_cleanly && self.rng.bool() {
            self.after(Duration::ZERO, Happening::Restart(id));
        } else {
            self.bounce(id);
        }
    }

    pub fn restart_cleanly(&mut self, id: MachineId) -> Checked {
        let back = self.lasting();
        self.agenda.add(back, Happening::Boot(id));
        self.shut_down(id)
    }

    /// The first start commits with `absent` if it is let, and the second finds only the others.
    pub fn start_twice(&mut self, victim: MachineId, absent: MachineId) -> Checked {
        let length = (self.plan.timing.straggler + self.plan.timing.quiet * 8) * 2;
        self.shut_down(victim)?;
        let (snapshot, anchors) = (self.snapshot(victim), self.machines[victim].anchors.clone());
        // Then the first start is that of the snapshot, on another machine, and the second finds its anchor.
        let is_left = self.rng.percent(25);
        if is_left {
            self.machines[victim].anchors.clear();
        }
        self.keep_apart([victim, absent], self.now + length * 2);
        self.boot(victim)?;
        self.keep_busy(length)?;
        // The word is true. One for a folder that was left behind would be no part of the fault model.
        let incarnation =
            self.machines[victim].process.as_ref().and_then(|process| process.report.incarnation);
        if let Some(incarnation) = incarnation.filter(|_| !is_left && self.rng.bool()) {
            self.give(victim, Input::Overrule(Overrule::TrustLife(incarnation, Trust::Unproven)));
        }
        self.unsettle(victim)?;
        self.keep_busy(length)?;

        note!(self, victim, Fault, "returns to its snapshot, while {absent} is absent");
        self.count("damage", "started-twice", 1);
        self.crash(victim, true);
        self.machines[victim].anchors = if is_left { anchors } else { Default::default() };
        (self.machines[victim].disk, self.relapsed) = (snapshot.suspect(), true);
        self.cut_off(vec![absent], self.now + length * 3);
        self.boot(victim)?;
        for _ in 0..3 {
            self.keep_busy(length)?;
            self.unsettle(victim)?;
        }
        self.settle()
    }

    /// Mostly cuts some or all of the other nodes off from the pair.
    fn keep_apart(&mut self, pair: [MachineId; 2], until: Duration) {
        let share = self.rng.one_of(&[0, 30, 30, 60, 100]);
        let others = self.machines.iter().map(|machine| machine.id).filter(|id| !pair.contains(id));
        let far = others.filter(|_| self.rng.percent(share)).collect();
        self.cut_off(far, until);
    }

    fn cut_off(&mut self, far: Vec<MachineId>, until: Duration) {
        let story = format!("{} are cut off", names(&far));
        let test = move |parcel: &Parcel| far.contains(&parcel.from) != far.contains(&parcel.to);
        self.impose(&story, false, until, Target::Parcels(Box::new(test)));
    }

    fn unsettle(&mut self, victim: MachineId) -> Checked {
        match self.rng.u32(..8) {
            0 => self.crash(victim, true),
            1 => self.crash(victim, false),
            2 | 3 => self.shut_down(victim)?,
            4 => {
                let change = self.rng.one_of(&[Fault::Split, Fault::Merge, Fault::Move]);
                self.operate(change);
            }
            _ => {}
        }
        self.boot(victim)
    }
}
