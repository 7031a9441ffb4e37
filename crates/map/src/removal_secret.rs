//! A removal secret is added only to the very map on which its removal was decided.
//!
//! A map's hash is a sum of quick digests, so a removed node can make up a map with the hash of a true one. A member
//! that had taken it would add the secret to it, and would then be listened to.

use ring::hmac;
use tessera_model::codec;

use crate::{Edit, Map, Member, Removal};

impl Map {
    /// For someone who only watches. It has no hot key, no removal secret and no member's token, and no hash from which
    /// one could be worked out.
    #[must_use]
    pub fn without_secrets(&self) -> Self {
        let mut map = self.clone();
        map.header.parent = 0;
        map.header.extension.v10.iter_mut().for_each(|v10| v10.hot_keys = Default::default());
        for member in self.members() {
            map.edit(&Edit::PutMember(Member { token: 0, ..Member::clone(member) }.into()));
        }
        for (name, removal) in &self.removed_names {
            map.edit(&Edit::PutRemoval(name.clone(), Removal { removal_secret: None, ..removal.clone() }));
        }
        map
    }

    /// What a delta with these edits calls this map. With a removal secret that takes a pass over all of it.
    pub(crate) fn as_parent_of(&self, edits: &[Edit]) -> u64 {
        let removal_secret =
            |edit: &Edit| if let Edit::PutRemoval(_, removal) = edit { removal.removal_secret } else { None };
        let Some(removal_secret) = edits.iter().find_map(removal_secret) else { return self.hash() };
        let mut bytes = vec![];
        codec::encode(&mut bytes, self);
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &removal_secret.to_le_bytes()), &bytes);
        u64::from_le_bytes(*tag.as_ref().first_chunk().expect("a tag has 32 bytes"))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;
    use std::sync::Arc;

    use tessera_model::{ClusterId, NodeId, Span, digest};

    use super::*;
    use crate::{Candidate, Change, Profile};

    const BITS: u32 = 17;

    /// Other tokens for these members, and what they add to the hash, of which the lowest `zeros` bits are zero.
    /// This is Wagner's generalised birthday search.
    fn forge(members: &[Arc<Member>], zeros: u32) -> Vec<(u64, Vec<u64>)> {
        if let [member] = members {
            let change = |token| digest(&Member { token, ..(**member).clone() }).wrapping_sub(digest(member));
            return (100..100 + (1 << BITS)).map(|token| (change(token), vec![token])).collect();
        }
        let (left, right) = members.split_at(members.len() / 2);
        let [left, right] = [left, right].map(|half| forge(half, BITS * half.len().ilog2()));
        let mut by_low_bits = HashMap::<_, Vec<_>>::new();
        right.iter().for_each(|one| by_low_bits.entry(one.0 << (64 - zeros)).or_default().push(one));
        let pairs = left.iter().flat_map(|(sum, tokens)| {
            let partners = by_low_bits.get(&(sum.wrapping_neg() << (64 - zeros))).into_iter().flatten();
            partners.map(|(more, others)| (sum.wrapping_add(*more), [&tokens[..], others].concat()))
        });
        pairs.collect()
    }

    #[test]
    fn a_watcher_is_told_no_hot_key() {
        let mut map = Map::found(ClusterId(1), Default::default(), vec![], vec![]);
        map.set_gatherers(&tessera_model::Key::new("acct/merchant"), 2).unwrap();
        assert_eq!((map.hot_keys().len(), map.without_secrets().hot_keys().len()), (1, 0));
    }

    #[test]
    fn a_forged_map_with_the_hash_of_a_true_one_is_given_no_removal_secret() {
        let founder = |token| {
            let name = format!("n{token}");
            let [peer_address, client_address, http_address] = [(); 3].map(|()| name.as_str().into());
            let profile = Profile { name, zone: "a".into(), peer_address, client_address, http_address };
            Candidate { profile, token }
        };
        let layout = [Span::data(), Span::system()].map(|span| (span, (1..=3).map(NodeId).collect()));
        let map = Map::found(ClusterId(1), Default::default(), (1..=8).map(founder).collect(), layout.into());

        let (members, mut forged): (Vec<_>, _) = (map.members().cloned().collect(), map.clone());
        for (member, &token) in members.iter().zip(&forge(&members, 64)[0].1) {
            forged.edit(&Edit::PutMember(Arc::new(Member { token, ..(**member).clone() })));
        }
        assert!(forged.hash() == map.hash() && forged.members().ne(map.members()));

        let removal = Change::Revoke { name: "n8".into(), member: Some(NodeId(8)), removal_secret: Some(7) };
        let delta = map.draft([&removal]).0.unwrap();
        assert!(map.advance(&delta).is_some());
        assert!(forged.advance(&delta).is_none(), "the forged map has the removal secret");
    }
}
