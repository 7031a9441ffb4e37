# A chosen memo made another payment a replay

Status: fixed.

**How it showed.** A caller paid 1 cent, and then asked for a payment of 1,000,000 under the same id, with a memo that it had worked out. The answer was COMMITTED, as a replay, where it
had to be ALREADY_EXISTS. `testing/reproductions/answers/a-chosen-memo-makes-another-payment-a-replay.py` shows it.

**The cause.** An outcome row keeps a digest of its transaction, by which a resend is told from another transaction. That was a chain of 64-bit XXH3, which is not made to resist collisions.
The memo could be solved for, without any search.

**The fix.** The digest is SHA-256, from `ring`, which TLS already uses (`crates/protocol/src/body/digest.rs`). Each step goes in with the lengths of its parts, so no two lists of steps give the same bytes.

All 256 bits are kept. The caller chooses *both* bodies, so it needs only some collision, and for 128 bits that takes 2^64 tries. People have done as much for a demonstration, and here it would buy a payment of any size.
Hashing the id too would not help, since the caller may choose that beforehand. A key of the cluster would allow a short digest, but would be a secret that every node, every removed node and every copy of a disk has.

**Other hashes.** No other answer rests on a weak hash of what a caller chooses.

- The slots' index, the store's cache and filters, and the tables of keys use a hash to find a place, and then compare the keys.
- `tessera check` compares rows, and a guard compares values and versions, byte for byte.
- The checksums of frames, pages and blocks are against damage, which a caller does not choose.
- The map's hash is only a check, since consensus decides each epoch. A zone's name is hashed too, but operators choose that.

Transactions with premises still share one digest, since [they are tries of one another](../decisions/one-id.md).

**The tests** are in `crates/protocol/src/body/tests.rs`. `a_chosen_memo_does_not_give_another_payment_the_same_digest` has a pair that collided. `the_digest_never_changes` has a value that was computed with another implementation of SHA-256.

**The cost.** The digest has 32 bytes and had 8, which changes the wire, the journal and the outcome row. The row's value grows from about 13 bytes to about 36, on each replica and for the retention time:
23 MB for each million transactions, which does not compress. By `cargo bench -p tessera-protocol --bench transfers`, three runs of each, on a processor with SHA instructions:

| a transfer, on all nodes | before | after |
|---|--:|--:|
| time, µs | 22.6 to 23.2 | 22.1 to 23.2 |
| wire, bytes | 1,657 | 1,705 |
| journal, bytes | 1,616 | 1,756 |

SHA-256 takes about 0.75 ms for each MiB on that processor (measured with OpenSSL), once for each write, on the thread that decodes it. Without those instructions it takes several times as long.
