//! Whose a data folder is. The journal knows that too, but cannot be opened without changing the folder.

use std::fmt;

use serde::{Deserialize, Serialize};
use tessera_map::{Address, Profile};
use tessera_model::digest;

/// A member keeps its name for as long as it keeps its disk. The addresses are those of its first start.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    name: String,
    peer_address: Address,
    client_address: Address,
}

impl Owner {
    pub fn is_namesake_of(&self, other: &Self) -> bool {
        self.name == other.name
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(self, digest(self))).expect("an owner can be encoded")
    }

    /// `None` if the bytes are damaged.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (owner, checksum): (Self, u64) = postcard::from_bytes(bytes).ok()?;
        (checksum == digest(&owner)).then_some(owner)
    }
}

impl From<&Profile> for Owner {
    fn from(profile: &Profile) -> Self {
        let Profile { name, peer_address, client_address, .. } = profile.clone();
        Self { name, peer_address, client_address }
    }
}

impl fmt::Display for Owner {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.name)
    }
}
