//! A request id as two words of a command. [`RequestId::words`] says why a key may be in hexadecimal.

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

pub fn id_text(id: &RequestId) -> String {
    id.words().join(" ")
}
