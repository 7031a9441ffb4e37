//! The effects that are going to be spilled, made while they are applied.
//!
//! A busy range forgets thousands of attempts at once. Making their effects from the journal then would take milliseconds,
//! in which all the node's other lanes wait for this one. So while a holder is away, each attempt pays for its own.

use crate::format::attempt::{Effect, Share, ShareId, ShortEffect};
use crate::format::stretches::Stretches;
use crate::{HashMap, Limits};

/// An effect that is not here is made from the journal.
#[derive(Default)]
pub(in crate::replica) struct Drafts {
    effects: HashMap<ShareId, Effect>,
    bytes: usize,
    /// Takes in every key that a draft has ever written.
    keys: Stretches<()>,
}

impl Drafts {
    pub(super) fn add(&mut self, limits: &Limits, share: &Share, effect: &ShortEffect) {
        self.take(share.id);
        if self.bytes < limits.draft_bytes() {
            let effect = effect.in_full(share);
            effect.writes.iter().for_each(|write| self.keys.add(write.cell.key(), ()));
            self.bytes += effect.weight();
            self.effects.insert(share.id, effect);
        }
    }

    pub fn get(&self, id: ShareId) -> Option<&Effect> {
        self.effects.get(&id)
    }

    pub fn take(&mut self, id: ShareId) -> Option<Effect> {
        self.effects.remove(&id).inspect(|effect| self.bytes -= effect.weight())
    }

    pub fn keys(&self) -> &Stretches<()> {
        &self.keys
    }
}
