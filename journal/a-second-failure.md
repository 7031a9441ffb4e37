# A second failure during a replay

This is open. If a node dies while another replays, their ranges answer nothing until the replay ends. W7 waits for the straggler, since it will soon be a second witness.
`stalls/a-crash-while-another-node-catches-up-stops-payments.py` shows it, and so does an expected failure in `outages.rs`.

## What a cheaper replay gains

Little. After a minute's absence at 15,000 transfers a second, the stall was 10.1 and 9.6 s before [the changes to replay](a-cheap-return.md), and 9.1 and 8.9 s after. Three nodes and the load shared three cores of a host with a load of 70 to 145.
In a shorter run the straggler's protocol thread got a third of a core, and its profile was the replay. So those runs were bound by the cores, but on any machine the stall is a fixed part of the absence.

## The ways out, none of which was built

| way | why not |
|---|---|
| The straggler abstains, at once or after a while | One wrong row then makes money, in a state that promise 12 now covers. Nor does it cure the stall: the straggler applies nothing, so nothing is finished or forgotten. Version 8 did this, and gave up tens of thousands of transfers. |
| It is a witness for the keys that no missed write has touched | Under Zipf nearly every bundle has a key that was touched. |
| The survivor proves its rows by their seals | A proof reads a whole stretch, and says nothing of the next read. It also misses a forged row, which the straggler would catch. |
| The straggler checks the version and value of each row against the block of that time | That misses a row that is wrongly old, and the sums of tallies that have passed one another. |
| It checks the rows that the survivor has read, against its own and an index of the backlog | The survivor applies a write within its range before anyone has seconded it, so a wrong row taints later history. The straggler would have to evaluate all of it, without applying any, and the records pile up as above. |
| It fetches all blocks into memory first | The stall is still a part of the absence, and only two or three times shorter, by my estimate. |
| **It jumps to the others' floors, and takes each key's missed writes when that is first touched** | This is the cure, and the rest of this page. |

## What the cure needs

- The survivors index the backlog by key as they spill it, since building that at need takes as long as reading it. An entry is a key's last row, or the sum of its deltas, less the effects that the straggler had applied before it left.
- A load on the straggler goes through that index, and writes the result. Blocks that are replayed later must skip such keys. Versions cannot tell which those are, since deleted rows have none and tallies pass one another. So the set must be journaled, or a crash must cost the range a copy.
- Until the last block, the replica is current but gives no scan, copy, page, proof or mark, and its change log is out of order. A restart of the survivor loses the index, and the straggler's rows are then neither old nor new, which W10 does not allow for.

Each of those is a new rule of safety, with new messages and facts. I judged a hurried version more dangerous than the stall, which comes only in the seconds after an absence during which the same failure would have stopped the range altogether.

## A second look

We looked again for something simpler, and built nothing. On four quiet cores the story stalled for 7.4 and 6.5 s with [the cheaper return](what-a-return-costs-the-survivors.md), and for 7.5 and 4.4 s without. It gave up 19,000 to 58,000 transfers.

- **Full priority** it has already. Neither replay nor blocks wait while the range needs the straggler.
- **Each key's net effect** would save little. Three of a transfer's five rows are new: two ledger rows and an outcome. So even if all balances merged, three fifths of the store's work would be left, and the merging would fall on the survivor.
- **A faster replay** has no single lever. Of the straggler's protocol threads, applying takes 30%, fetching rows 12%, fresh pages 9%, and dropping records, comparing and handing off about 6% each. The store's writer takes a third as much as those threads, so it would be the limit at three times the speed.
- **Balances first, and new rows later,** still takes a part of the absence. It also needs a filter of the keys that are yet to come, and the same bars on scans, copies and proofs as the cure.

Any way whose stall does not grow with the absence needs a record for each key that is independent of the survivor's store. Only the survivors can keep that, during every absence, just when they have least time to spare.
The larger backlog makes the window longer: a replica that would have taken a copy, and so abstained, now replays and is waited for.
