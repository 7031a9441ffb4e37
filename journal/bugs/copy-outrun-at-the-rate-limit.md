# A range that grew faster than the rate limit never moved

Status: fixed.

This is about the rate limit. A range that grows faster than the disks or the link can copy it [was mended later](a-range-that-outgrows-its-copy-never-moves.md).

**How it showed.** In a script, rows are added beyond a range's last key, as in a ledger, while one of its nodes is drained. Every disk and link is fast.
At five times the rate limit, each copy was given up, and the next met the same limit. At 1.4 times the limit, the first copy neither ended nor was given up, so nothing raised an alert.
A node's copies share its limit, so a drain makes both cases likelier. A repair met the same.

**Cause.** Nothing ever let a copy pass the limit. And a pass counted as endless only once the writes were twice its rows, although it cannot end as soon as the range grows as fast as it is read.

**Fix.** Both parts are in `replica/catch_up/outgoing.rs`.
- A pass that has read twice what the range was known to hold is given up once the writes are 256 MiB more than its rows.
- Once a source has given a copy up as outrun, its later copies of that range do not wait for the limit while their rows are less than twice their writes. A write is counted as the most that it can add to those rows, so such a pass gains on the end.

**What was not chosen.** The first try could pass the limit too. But a limit that an operator has set should hold for a move that nobody needs, and the move that is turned back tells them why.

**Tests.** `a_drain_ends_although_its_range_grows_five_times_as_fast_as_the_rate_limit`, `…a_little_faster_than_the_rate_limit` and `a_repair_ends_although_its_range_grows_faster…` in `schedules/copies.rs` fail without the fix.
Their mutants are `copy-retry-limited` and `copy-slowly-outrun`. The mutant `bug-underestimate` is now caught by a script with slow disks, since a second try is no longer held to the limit.

**Cost.** Such a copy can send rows at twice the rate at which its range is written, whatever the limit. The source remembers that only in memory, and each source learns it by one try that is wasted.
A copy beside heavy overwrites, of a range whose size is underestimated more than twofold, is given up sooner than before, and then needs a further try. No message or format changes.

**What is left.** If the sources' disks, or what the writes leave of the link, are slower than the range grows, every copy is still turned back.
`a_drain_ends_although_its_range_grows_faster_than_its_sources_can_read` shows that, and is expected to fail. A pass over a snapshot would end, since it need not read the rows that its tail already has. That was not built.
[Slowing the writers](../decisions/no-brake.md) was tried, and refused up to 63% of the transfers.

**Second reading.** Someone who did not write the fix tried to break it, and found one gap, which is mended.
- **A copy could still go on for ever, with no alert.** A write was counted by its bytes in the tail, where the rows of a transaction share one version. In a chunk each row has its own, and a header.
  So batches of small rows added over twice as much as was counted, and a range that outgrew its copy seemed slower than it. Each row that is written now counts 32 bytes more.
  The test is `a_drain_ends_although_batches_of_small_rows_outgrow_the_rate_limit`, with the mutant `copy-small-rows`. The cost is that overwrites of small rows count more too, towards giving a copy up and towards passing the limit.
- **A healthy copy can be turned back, but not for ever.** That takes an estimate that is less than half the range, and overwrites that are faster than the rows. Each such try doubles what its source knows the range to hold.
- **The limit is passed within a bound,** which is twice the range's writes for each copy. A range that nobody writes keeps to the limit. But the leave to pass it holds for every later copy of that range from that source, until the source restarts,
  and the runbook now says so. Ending it with the first copy that ends would not do: a copy that is behind when it is installed needs a second, which would be outrun again.
- `bug-underestimate` is [as strict as it was](../measurements/changed-tests.md#a-copy-that-is-outrun).

A third reader compared the new count with the layout of a chunk, by reading alone. A row of a chunk has 9 bytes of header and usually 14 of version, and is counted with at least 35, so the count holds for values.
It decides only when a copy is given up or passes the limit, and the bound on the tail's memory does not use it. One case was counted too low, and is mended.

**Outcomes with long homes.** A chunk doubles each zero byte of an outcome's home key, so outcomes whose homes are mostly zeros took up to twice what was counted. A range that grew by those, at less than twice the speed of its copy,
outran it unnoticed: the copy neither ended nor was given up. Each such zero now counts twice, and the simulator's chunks are as much larger as the store's.
`a_drain_ends_although_outcomes_with_long_homes_outgrow_the_rate_limit` fails without that, and its mutant is `copy-long-homes`. The cost is one more pass over the home of each outcome that is written during a copy.
