//! Each function feeds arbitrary bytes to one of Tessera's decoders, and panics only if that misbehaves.
//!
//! A fuzzer never guesses a checksum, so wherever one guards a decoder, the bytes are also offered
//! under the right one.

mod generated;

use prost::Message;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessera_api::{decode_map, pb};
use tessera_protocol::{Entry, Envelope};
use tessera_wal::{File, Folder, Journal, MemoryFolder, Options};
use xxhash_rust::xxh3::xxh3_64;

pub use self::generated::{reads_as_prost_does, writes_as_prost_does};

/// What a client may send, which must be read as prost reads it, and the map that founds a cluster.
pub fn request(bytes: &[u8]) {
    reads_as_prost_does(bytes);
    _ = pb::ChangeRequest::decode(bytes);
    decode_map(bytes).iter().for_each(survives_encoding);
}

/// The frames that follow the greeting on a connection between nodes, and the envelopes in them.
pub fn frame(bytes: &[u8]) {
    let sealed = [&(bytes.len() as u32).to_le_bytes()[..], &xxh3_64(bytes).to_le_bytes(), bytes].concat();
    for mut stream in [bytes, &sealed] {
        while let Ok(Some(envelope)) = tessera_node::decode_frame::<Envelope>(&mut stream) {
            _ = (envelope.weight(), envelope.author(None), envelope.messages().count());
            survives_encoding(&envelope);
        }
    }
}

/// One record of the journal.
pub fn entries(bytes: &[u8]) {
    Entry::decode_all(bytes).iter().for_each(survives_encoding);
}

/// A journal's folder. Each page is a byte of flags, a byte of length and that many bytes, which follow
/// the checksum. A journal that opens must take a record, and give it back after a crash.
pub fn segments(mut bytes: &[u8]) {
    const NEW_FILE: u8 = 1;
    const TORN: u8 = 2;
    /// The file's identity may be any number, so the input leaves it out.
    const IDENTITY_AT: usize = 4 * size_of::<u64>();
    let mut files = vec![vec![]];
    while let [flags, length, rest @ ..] = bytes {
        let given;
        (given, bytes) = rest.split_at(rest.len().min(usize::from(*length)));
        let mut covered = given.to_vec();
        covered.resize(MemoryFolder::PAGE_BYTES - 2 * size_of::<u64>(), 0);
        covered.splice(IDENTITY_AT..IDENTITY_AT, [0; size_of::<u64>()]);
        let checksum = xxh3_64(&covered) ^ u64::from(flags & TORN);
        files.extend((flags & NEW_FILE != 0).then(Vec::new));
        files.last_mut().expect("never empty").extend(checksum.to_le_bytes().into_iter().chain(covered));
    }
    let folder = MemoryFolder::new(0);
    for (id, pages) in files.iter().enumerate() {
        let file = folder.create(&format!("v2-{id:08}.segment")).expect("the name is new");
        file.write(0, pages).expect("the disk is sound");
    }

    let open = || Journal::open(folder.clone(), Options::tiny());
    let Ok(mut journal) = open().and_then(|replay| replay.finish()) else { return };
    let position = journal.last().next();
    journal.append(position, b"a vote");
    journal.sync().expect("the disk is sound");
    folder.crash();
    if let Ok(records) = open().and_then(Iterator::collect::<Result<Vec<_>, _>>) {
        assert_eq!(records.last(), Some(&(position, b"a vote".to_vec())));
    }
}

/// A piece of a copy of a range, and the rows in it.
pub fn chunk(bytes: &[u8]) {
    for chunk in [bytes, &[bytes, &xxh3_64(bytes).to_le_bytes()].concat()] {
        _ = tessera_store::for_each_row(chunk, |(family, _, stored)| family.decode_row(stored).map(drop));
    }
}

/// What was decoded can be passed on, and the next node reads the same.
fn survives_encoding<T: Serialize + DeserializeOwned>(decoded: &T) {
    let encode = |value: &T| postcard::to_stdvec(value).expect("what was decoded can be encoded");
    let once = encode(decoded);
    let again: T = postcard::from_bytes(&once).expect("what was encoded can be decoded");
    assert_eq!(once, encode(&again));
}
