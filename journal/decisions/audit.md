# An exact audit that remembers no transfer

Status: current.

**Problem.** After a run, each acknowledged transfer must have exactly its two rows and each declined
one none. A log of ten million transfers takes hundreds of megabytes. Worse, when many machines send,
a transfer's rows lie anywhere, so either every machine scans everything or all logs travel.

**Options**, none but the last built. Counting rows is cheap, but a lost transfer and an invented one
cancel out. One sum of row hashes is exact, but says only "something is wrong", which is little help
with a fault that shows once an hour. So rows are folded into 512 cells by exclusive or, each with a count
and a 128-bit hash. Senders sketch what committed, scanners sketch what they find, and sketches add up
across machines. Equal sketches mean equal sets unless hashes collide, and a cell that differs by one row
spells out its key. Only transfers whose outcome is unknown are kept, until `GetOutcome` settles them.

**Earlier runs.** Each row carries its run's tag, beside the 100 random bytes and not in place of any.
Rows of all runs count towards a balance; only this run's go into the sketch. An opening balance depends
on the account's number alone, so runs with different `--accounts` can share a cluster.

**Declines.** With equal, large balances no guard ever fails, and "no balance is negative" tests nothing.
One account in 200 opens empty, never one of the most popular. From 0.17% to 0.26% of transfers were
declined in the first runs.

**Many machines** meet through keys under `bench/` in the cluster itself. Result files would need
collecting, and could not hold the audit back until the last part has settled its transfers.

**What is approximate.** With several parts, `longest_stall_ms` is the longest that any one part saw,
which can only overstate it. Ranges are those of the map at the start, so the halves of a split count as
one. The server's CPU is sampled four times a second, and a process that dies is charged one more interval.
