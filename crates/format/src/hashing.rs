//! The hash tables of the protocol.

use std::hash::{BuildHasher, RandomState};

use siphasher::sip::SipHasher13;

/// Its hasher has no random seed, so even the order of iteration repeats from run to run.
pub type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;

/// For keys that clients choose. It is SipHash under a secret key, so they cannot find keys that collide.
/// The standard library has the same, but none of it can be inlined.
#[derive(Clone)]
pub struct KeyHasher(SipHasher13);

impl Default for KeyHasher {
    fn default() -> Self {
        let secret = RandomState::new();
        Self(SipHasher13::new_with_keys(secret.hash_one(0), secret.hash_one(1)))
    }
}

impl BuildHasher for KeyHasher {
    type Hasher = SipHasher13;

    #[inline]
    fn build_hasher(&self) -> SipHasher13 {
        self.0
    }
}

/// Nothing may depend on its order.
pub type KeyMap<K, V> = std::collections::HashMap<K, V, KeyHasher>;
