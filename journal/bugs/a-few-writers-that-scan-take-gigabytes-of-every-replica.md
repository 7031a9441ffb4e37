# A few writers that scan take gigabytes of every replica

Status: fixed.

An independent, model-run stress test found this. Six callers each sent one transaction after another that scanned 16
ranges and put one key. Every node went from 250 MiB to 2.5 GiB in 20 s.

## Cause

A write cannot be run again, so every replica of every range of its scan reads a page that could fill the whole answer,
and sends it to the coordinator. That is up to 64 MiB on each replica for a request of a hundred bytes. The pages lay in
two places. A replica read them as fast as its store could, and queued them for a link that was far slower. And the
coordinator kept every range's until it had them all, though it would use one in sixteen.

## Fix

Nothing is guessed, and each step goes by the bytes that are really held.

- **A scan waits at its snapshot** while the results for its coordinator have piled up (`flow/admission/scans.rs` and
  `node/src/scans.rs`). It holds up no writer there. The store first tries it with a budget of 16 KiB, so a small scan
  never waits. One that has waited for as long as a request lasts is withdrawn.
- **A coordinator trims the pages** that it holds, whenever they have grown by 4 MiB (`coordinator/pages.rs`). It keeps
  only the rows that can still be in the answer, whatever the missing pages have.
- Its own replicas read no large page for a further attempt while it holds 64 MiB, since they outrun the peers that must
  second them. While it holds 256 MiB it begins no scan, and refuses one that has waited for a fence.

These sizes follow the node's memory, down to an eighth. The reproduction now peaks at about 570 MiB, from 255, and none of
its calls fails. No format has changed.

## Fixes that failed

**Room that was reserved by guessed sizes** (`736d0cbc` and `54bcbf79`, undone in `db0c5e99`). A scan of over four ranges
counted as the most that its pages could take. A node then coordinated two scans of 16 ranges at a time, however small
their rows were. An independent, model-run test showed that an idle node refused up to a third of the small statements
of five accounts (`an-idle-node-refuses-small-statements-of-five-accounts.py`), and the harness's `lossy-majority` got no
read of all ranges through in 90 s. Leaving scans of up to four ranges free had let those take 1.8 GiB.

**The first form of the trim** charged a scan's rows against the later scans of its request although an earlier page of
that scan was missing. Small rows in that page could then use up the scan's limit, and leave the later scans more room
than they had kept rows for. A test that compares random requests with and without trimming showed it at once.

## Cost

- A snapshot may live for 5 s, and keeps the store's buffers of its time. A deferred scan reads its first 16 KiB twice.
- The trim also goes by pages that are not yet seconded. If such a page proves wrong and a dropped row is needed after
  all, the results count as lost: a read runs again, and the caller of a write hears "unknown" and asks again.
- Rows that are dropped are not compared between replicas, and the pages that are trimmed are hashed first.
- A node that holds 256 MiB of results refuses small scans too, since it cannot tell them beforehand.
- Every range still reads and sends its whole page. That takes time, but no longer memory.

## Tests

`a-few-writers-that-scan-take-gigabytes-of-every-replica.py` and `schedules/pages.rs`, with the mutants `pages-deferred`,
`pages-overdue`, `pages-own`, `pages-trim`, `pages-gap`, `pages-wrong` and `pages-room`. The simulator has its own store, so
`a_deferred_scan_waits_at_its_snapshot…` in `node/src/scans.rs` tests the real one.
