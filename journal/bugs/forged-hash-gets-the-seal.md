# A forged map with the hash of a true one came by the seal

Status: fixed.

**How it showed.** By reading, and then in a test that forges such a map in about a second. A member that was [away during a removal](absent-node-trusts-a-removed-one.md) and had taken that map would apply the true deltas to it.
It would then have every seal and the right hash, so it would be listened to, and could hand the forged map to nodes that are far behind.

**Cause.** A delta names its parent by the map's hash. That is made from a sum of 64-bit digests, so eight fields that may vary are enough for a generalised birthday search.

**Fix.** A delta that adds a seal names its parent by an HMAC-SHA-256 of the whole encoded map, keyed by the seal and cut to 64 bits (`crates/map/src/seal.rs`). The removed node does not know the seal, so it has nothing to search for.
The deceived member cannot apply that delta, and is not listened to. [It now stops, too](forged-hash-stops-nobody.md).

**What lost.** A cryptographic hash for every map. A sum of those is still open to the same search, and one pass over the map in each epoch is too dear.

**Test.** `a_forged_map_with_the_hash_of_a_true_one_is_given_no_seal`.

**Cost.** Each node encodes and hashes its map once for each removal under TLS, and again if it replays that delta. This was not measured. The layout of a delta is the same, but one that an earlier build wrote with a seal no longer applies;
no such build was released with this folder format. The map's crate now depends on `ring`.
