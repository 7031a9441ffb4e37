# Keys that shared a hash stopped all payments

Status: fixed.

**How it showed.** A caller with a read-only certificate sent one message of reads whose keys all ended in the same eight bytes. The core threads of the coordinator and the replicas then spun for minutes
(`keys-with-one-hash-freeze-every-replica.py` and `colliding-keys-from-a-read-only-caller-stop-all-payments.py` in `testing/reproductions/intruders`).

**Cause.** The index of slots, and three tables of the coordinator, hashed keys with foldhash under its public seeds. A key that ends in a seed multiplies by zero, so all such keys had one hash, and
n of them cost n × n comparisons.

**Fix.** Wherever callers choose the keys, the hash is the standard library's SipHash under a key drawn from the operating system (`KeyHasher` in `protocol/src/lib.rs`). Nothing depends on the order of those tables, so a simulation
still repeats exactly. The store's own hash of a key stays public. It picks bits in a filter and a set of fixed size in a cache, so a collision there costs one miss and no search.

**Test.** `no_caller_can_know_which_keys_collide` in `protocol/src/replica/executor/slots.rs`.

**Fixes that failed.** `FixedState::with_seed` leaves the guilty seed as it is. foldhash with secret seeds stopped both attacks, but it makes no claim against a caller who times its requests to learn them.

**Cost.** SipHash is slower than foldhash, and is computed once for each cell of an attempt on each replica. In the protocol's benchmark, ten runs of each on a busy machine,
a transfer took at best 23.8 µs against 23.2, and in the median 27.0 against 26.1.
