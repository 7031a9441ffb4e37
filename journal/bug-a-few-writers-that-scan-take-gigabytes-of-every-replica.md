# A few writers that scan take gigabytes of every replica

An independent, model-run stress test found this. Six callers each sent one transaction after another that scanned 16
ranges and put one key. Every node went from 250 MiB to 2.5 GiB in 20 s.

## Cause

A write cannot be run again, so every replica of every range of its scan reads a page that could fill the whole answer,
and sends it to the coordinator. That is up to 64 MiB on each replica for a request of a hundred bytes. The server
reserved room for one answer, for half a second, and nothing else counted the pages.

## A fix that was undone

**This is open.** The commits `736d0cbc` and `54bcbf79` did the following.

- A coordinator has a room for pages, of half its room for requests, which follows the node's memory
  (`flow/admission/pages.rs`). A call takes its part before the attempt begins. If the room is full it waits in line,
  and is refused after one fence. A read that has been widened waits until its deadline.
- Scans whose pages can take over four answers count as the most that they can be. The pages of others count as the
  recent ones did, and not at all if the coordinator reads them itself. While those are small, such calls never wait.
- A replica gives no vote to a scan while results have piled up for its coordinator.

The reproduction now peaks at 580 to 680 MiB, from about 270. No format has changed.

### Its first form

At first scans of up to four ranges were free. A flood of writers that scanned four ranges still took 1.8 GiB. It now
takes 900 MiB. On nodes that are told of 1 GiB, 90 connections took up to 1,365 MiB, and now take 984.

### What it left

A burst of scans over few ranges gets in before the first large page has shown its size. Only the server's pacing bounds
that, which presumably explains most of the 984 MiB. The rooms of many coordinators add up at a replica, which refuses
only once their results or its scans have piled up. That was not measured on more than three nodes.

### Why it was undone

A node coordinates two scans of 16 ranges at a time, however small their rows are, and one if it has under 4.5 GiB.
Such calls that wait for a key in doubt keep other wide scans out until they time out. While pages are large, small
scans that other nodes read wait in the same line. Transactions without scans are not affected.

An independent, model-run test then showed that an idle node refused up to a third of the small statements of five
accounts, with `an-idle-node-refuses-small-statements-of-five-accounts.py`. And the harness's `lossy-majority` got no
read of all ranges through in 90 s. A fix must go by the pages' real sizes.

## Test

`a-few-writers-that-scan-take-gigabytes-of-every-replica.py`, which is an expected failure.
