# A read of all ranges starved under overload

Status: fixed.

The harness's `lossy-majority` failed with seed 953498779 on a host with a load of 180: for 90 s no read of all ranges was answered. A plain campaign, with seed 66381746, failed alike with one node down and no loss.
On such a host the harness's scans and writers wait for each other, and nine calls in ten are refused. A try of the read should still have about the chance of any other request.

**Wrong guesses.** I first looked at lost letters, delegates and lazy holds, and took it for a plain regression. But with four runs at once on four cores, `8a234b3a` failed its first trial in two runs of two, as `5e233c81` did.
In a third pair the older build barely passed and the newer failed, so the weakness is old, and has probably grown.
The simulator could not have shown the main cause, since it has neither the server nor the node's line.

## The causes

I had the nodes print the fate of each try of that read. In the two failing runs together, only 13 tries reached the protocol.

1. **The server's queue for large answers had no bound in time.** A connection has places for 32 scans, and the rest wait in order, where the node cannot see them. So tries waited for seconds before they could even be refused.
   That is old. I found it by reading, after the count above, and did not time the queue.
2. **A refusal took 500 ms.** Before [windows and lines](../decisions/windows-and-lines.md), a standing line refused requests without a timeout after 20 ms. A scan keeps its place meanwhile, so a connection got through about 64 a second.
3. **The read needed luck at every range's line.** A standing line gives each request a chance, and those chances multiply. Twelve of the 13 tries ended there. That came with windows and lines.

## The fix

1. When the node refuses one of a connection's paced requests as overload, those that have by then waited 500 ms without a timeout are refused too.
2. For 250 ms after a line has refused a request without a timeout, such requests wait 40 ms.
3. A request with more than three ranges waits for room in only one of them. It is still counted in all, and a range that stands still holds it as before.
   If it names no timeout, it stands there as if it had named 2.5 s, and so takes turns with the crowd that names none.

| not chosen | why |
|---|---|
| Refuse whatever has waited 500 ms in the server | a client that streams many large reads to a healthy node is meant to wait |
| Serve the server's queue newest first | the others would hear nothing until their callers gave up |
| Let wide requests pass all windows | nothing would then slow a flood of them into a lagging range |

These were judged by reasoning, and not built.

## Figures

All runs are of `lossy-majority` with that seed, on four cores that two to four such runs, or other tests, shared. The host's load was 85 to 195, and the rows were not all run at the same time.

| build | seconds that each trial took |
|---|---|
| `8a234b3a` | two runs failed the first trial; 14, 10, 92, 61, 50, 60 |
| `5e233c81` | three runs failed the first trial |
| the fix, but without the 2.5 s, and with the change under "What failed" | 8, 21, 20, 21, 5, 15; 9, 10, 4, 35, 15, 6; 7, 9, 18, 36, 11, **72** |
| the fix | 8, 5, 19, 12, 10, 34 |

With the third, the campaign of seed 66381746 passed too. In the run with 72 s, 28 of the 47 tries that reached the protocol still ended in a range's line, which led to the 2.5 s.
In the script below, no read of 100 was answered before, 3 with one line only, and at least 8 with the 2.5 s. The first two parts of the fix were not measured alone.

## What failed

The thirteenth try seemed to be withdrawn by [a later read's fence](quiet-adds-starve-wide-scans.md). I guessed that holders without a vote raise it, since they list no wide scans, and had every holder list them.
But a script for that passed without the change too, and real tries still ended so, six in one run. The change was dropped. [The guess later proved right](wide-scans-withdrawn-without-a-vote.md), and why this try failed is not known.

**Still open.** A try still has only a chance, so the time of a trial has a long tail on a starved host.

**Tests.** `a_read_of_many_crowded_ranges_does_not_need_luck_at_each`, `after_a_refusal_only_requests_with_a_timeout_wait_long` and `scans_do_not_queue_without_end_in_front_of_an_overloaded_node`.

## The first timeout was too short for slow disks

With that fix `slow_disks_do_not_shut_out_wide_transactions` failed. Syncs take 300 ms there, and a line keeps the expected time of an answer in hand, so
presumably little of the 2.5 s was left for waiting. Of the narrow requests, 54 to 56% were answered in every variant. These are the wide ones, in four seeds:

| variant | answered, in percent |
|---|---|
| 2.5 s, and none at a gate that stands still | 18, 36, 26, 21 |
| the same, with 500 ms in place of 40 after a refusal | 18, 36, 26, 21 |
| 2.5 s at every gate | 35, 28, 19, 35 |
| 5 s, and none at a gate that stands still | 30, 44, 35, 35 |
| no timeout, which starves the read of many crowded ranges | 53, 53, 50, 47 |
| **5 s at every gate** | 57, 50, 45, 61 |

The last is also one condition fewer. Its price is that such a request is refused later where a range stands still but has a quorum.
