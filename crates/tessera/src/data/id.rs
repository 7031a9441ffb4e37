//! A request id as two words of a command.
//!
//! People paste these into shells of every kind, and through `ssh` into a second one. A key that is changed on the way
//! makes another id, whose outcome is "cancelled". No quoting survives all that, so a key that would need any is written in hexadecimal.

use anyhow::Result;
use tessera_client::{RequestId, Uuid};

use crate::exit::Exit;
use crate::output::unescape;

/// It stands before the UUID. Before the key it could be part of that, and as an option it could be left out.
const HEXADECIMAL_KEY: &str = "hex:";

pub fn request_id(home_key: &str, uuid: &str) -> Result<RequestId> {
    let (home_key, uuid) = match uuid.strip_prefix(HEXADECIMAL_KEY) {
        Some(uuid) => {
            let problem = |why| format!("{home_key} is no key in hexadecimal: {why}");
            (hex::decode(home_key).map(Into::into).map_err(problem), uuid)
        }
        None => (unescape(home_key), uuid),
    };
    let home_key = home_key.map_err(|why| Exit::Invalid.because(why))?;
    let uuid =
        Uuid::parse_str(uuid).map_err(|why| Exit::Invalid.because(format!("{uuid} is no UUID: {why}")))?;
    Ok(RequestId { home_key, uuid })
}

pub fn id_text(RequestId { home_key, uuid }: &RequestId) -> String {
    let is_plain = |byte: &u8| byte.is_ascii_alphanumeric() || b"/-_.:".contains(byte);
    if home_key.iter().all(is_plain) && !home_key.starts_with(b"-") {
        format!("{} {uuid}", home_key.escape_ascii())
    } else {
        format!("{} {HEXADECIMAL_KEY}{uuid}", hex::encode(home_key))
    }
}
