# A comparison behind a write in doubt stopped other writers

Status: fixed.

**Who found it.** An independent, model-run test of the promises about backups. The case of the trial was found by reading, and shown in the simulator only.

**How it showed.** A healthy range was writing a base when the nodes of another range froze, and left one payment in doubt. Payments between two unrelated accounts of the healthy range then stood still for 5 s, in four runs of four.
`9552655c` passes, since it does not compare a base.

**Cause.** A page of a comparison is a scan. It waited for the write in doubt, and every later write to its 512 to 8,192 rows waited for it. The comparer gave up after 2.5 s, but did not tell the replicas, and asked again.
The pages of the scrubber, of freshly copied replicas and of `tessera check` did the same. A trial, which reads one key on which replicas differ, was worse. It cannot be withdrawn, so behind a quiet add in doubt it stopped the later adds to that key.

**Fix.**

- The comparer looks at its own replica's queues, and asks for no page with a stuck write. A write is stuck after 250 ms, unless slow links explain that. For a page that insists, the time is 2 s, so that an overloaded range is still compared.
- If a write proves to be stuck while the page waits, the comparer gives up. An operator's page is always asked for, and given up in this way.
- A comparer that ends without any page tells the holders, which let the writers pass at once. This needs no fence, and so costs no other read its answer.
- Voters refuse a trial that cannot be withdrawn while its key has quiet adds under way. It is then asked for as an ordinary read, which W1 compares too, since the adds leave no row missing.

**Not chosen.** Refusing such scans sooner at the voters would not help a page that arrives while the write is still young. Nor can a voter tell a page from a client's scan.

**Cost.** A page still holds up its writers for about 250 ms when a write falls into doubt just before it, and for about 2 s if it insists. Under overload more pages come to nothing at the first try.

**Tests.** The three scripts in `testing/sim/tests/schedules/giving_way.rs` fail without the fix. In `a-base-that-meets-a-payment-in-doubt-stops-other-accounts.py`, the slowest other payment now takes under 0.1 s.
