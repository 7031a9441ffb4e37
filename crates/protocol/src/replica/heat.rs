//! Counting the quiet adds that attempts across ranges make to each key. Only a key's replicas see them all.

use tessera_map::HotKey;
use tessera_model::Key;

use crate::KeyMap;
use crate::context::Context;
use crate::format::attempt::Share;
use crate::format::body::Action;

/// A key that is hot comes up long before so many others have.
const KEYS_MAX: usize = 1024;

/// Since they were last taken.
#[derive(Default)]
pub(super) struct Heat(KeyMap<Key, Adds>);

#[derive(Clone, Copy, Default)]
pub(crate) struct Adds {
    pub all: u32,
    /// Those whose coordinator lagged more than this node.
    pub lagging: u32,
}

impl Heat {
    #[inline]
    pub fn note(&mut self, context: &Context, share: &Share) {
        if share.route.len() > 1 && context.map.member_count() >= context.limits.gathering_nodes {
            self.count(share, context.lag_of(share.id.attempt.coordinator) > context.lag_of(context.me));
        }
    }

    fn count(&mut self, share: &Share, lags: bool) {
        let keys: smallvec::SmallVec<[_; 16]> = share.body.keys().collect();
        let steps = share.body.operations().filter(|step| matches!(step.action, Action::QuietAdd(_)));
        for key in steps.filter_map(|step| Some(keys[usize::from(step.cell?)])) {
            if let Some(adds) = self.0.get_mut(key) {
                *adds = Adds { all: adds.all + 1, lagging: adds.lagging + u32::from(lags) };
            } else if self.0.len() < KEYS_MAX && HotKey::may_be(key) {
                self.0.insert(Key::new(key), Adds { all: 1, lagging: lags.into() });
            }
        }
    }

    pub fn take(&mut self) -> KeyMap<Key, Adds> {
        std::mem::take(&mut self.0)
    }
}
