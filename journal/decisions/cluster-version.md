# A cluster version, and formats that only grow

Status: current.

**The problem.** Each of the last builds refused the folders of the one before, and no tool brought the data across. The journal, the map and the letters are postcard, which names no fields,
so one new field changes the meaning of every later byte. The tallies showed how easily that happens: they added fields to four structs, and the build that had them could not open a folder of `83d66be6`.
At 600 nodes and 150,000 transfers a second, neither stopping all nodes nor founding a new cluster is an upgrade.

## How a format changes

| option | verdict |
|---|---|
| Convert a folder at its first start | Not built. It ends going back at once. The map's hash and seals cover its encoding, so a converted map would look like a fork, and disks that were set aside can return at any time. |
| An encoding with tagged fields | Not built. Format 7 would still have to be read and written, so there would be two codecs, and the hot messages are read in place. |
| Append variants, and write them only once the map says so | Chosen. Nothing is converted, and old values keep their bytes. |

The map records the *epoch* in which version 8 began, and not just the number, since an attempt can be in flight across it. Three replicas may apply one attempt under different maps,
and must write the same outcome row. So an attempt goes by the epoch in its shares.

Three of the tallies' fields now ride in a `bool` that was widened to an enum, and the fourth became a piece of a copy. A transfer's share has the same length as before, and a read-only one two bytes more.
At version 7 the coordinator rebuilds a body with exact adds and drops their results. The old reader ignores unknown traits of a body, so the flag for tallies would have done no visible harm there.
It is cleared all the same, or a new replica would let a guard pass where an old one waits, and count the bytes that it read differently.

## Shutting old builds out

A new folder has format 7, since nobody knows yet which cluster it will join. The core thread raises it before the first output under a map of version 8, in place, since only one digit changes.
Writing a new file and renaming it would need room on a full disk, and twice the syncs, on all nodes in the same instant.

The first design had every node dial all its peers again at that epoch, with a greeting that old builds refuse. That resets every connection of the cluster at once, and loses letters.
It also left a dialler unable to tell an old build from a new one that is an epoch behind, so it would have "reached" an old node and lost it again every 5 ms.
The greeting had bytes that old builds ignore, and these now carry the newest version that the sender speaks. Connections between new builds stay open.

`finalize` could have demanded an answer from every node. Among 600 one is usually down, so `--without` names those that need not answer. That is safe because an old build is then merely cut off.
The change names the last member that the roll call knew, so it lapses if a node joins in between.

**What stays open.** The transaction that writes the epoch is itself of version 7, and an old build ignores a delta that it cannot decode. If *every* replica of the system range were rolled back between the roll call
and the moment that any of them applies it, the count of epochs would rise while no map did, and the map could change no more. The runbook says not to roll back while `finalize` runs.

## Noticing a form that is written too early

The plan was an exhaustive `match` on each enum that gives its variants' versions. Whoever adds a variant can answer that wrongly, and it does not see into nested types unless each has one too.
Instead a small reader of postcard notes each variant and struct that it passes. `83d66be6`, with that reader added, encoded 625 samples that hold all its forms, and the simulator takes any other form for too new.
The same reader gets each enum's list of variants from serde, so a variant without a sample fails a test. Nobody has to list anything.

- The fuzzers' corpus gave most samples, and the rest came from putting a missing tag into a known sample with arbitrary bytes behind it. The corpus also held cells of kinds 17 and 83, which the old reader took for plain rows.
  Those were left out, and such kinds are now refused.
- That search failed on the first struct with a timestamp and an id in it, until it learnt that those stand behind their lengths. A form within a body still needs a sample to start from.
- The monitor's first alarm, in 2 of 150 seeds, was false. No sample had `wants_bookmarks` set, and widening had made that value a variant. The old build encoded one more sample.
- Where a struct was renamed or is now encoded by hand, the label of its sample was changed, and its bytes were not.
- The first audit of the old folders found one account short of its whole opening balance. The benchmark opens one account in 200 empty, which the test had not known.

## Figures

`scripts/upgrade/roll.py` ran three times, on successive builds: five nodes and the generator on four cores of a host whose load was 70 to 100, with 2,000 transfers and a move a second for 90 s, through 15 restarts and the finalizing.
A stall is a time in which one range has transfers waiting and answers none. No run had an error, and each audit held.

| run | longest stall | p99 | slowest transfer | moves completed, failed | refusals that the client resent |
|---|---|---|---|---|---|
| 1 | 132 ms | 51 ms | 303 ms | 88, 1 | 1,365 |
| 2 | 85 ms | 55 ms | 309 ms | 86, 3 | 994 |
| 3 | 89 ms | 57 ms | 676 ms | 89, 0 | 1,366 |

The slowest transfers and the refusals were not traced. [Later runs](../measurements/breaking-addresses-and-upgrades.md#upgrades) explain the failed moves. There was no run on a quiet host, and none with plain restarts to compare with.

The harness of `83d66be6` ran with a wrapper that drew one of the two builds at each start of a node, at version 7. It kept every promise over 247,302 calls, 59 faults, 172 moves and 74 starts.
An earlier run with the same seed kept them for five rounds, and ended in the sixth when a node got SIGHUP as the shell that had started it closed.

In the simulator 400 seeds passed at version 7, and 1,600 in which an operator finalizes during the storm, 400 of them with tallies, lost rows and lopsided merges.
The monitor encodes and reads all output again, so ordinary seeds, which begin at version 8, do without it.

At `87ac8faa`, `scripts/upgrade/roll.py` passed with a longest stall of 34 ms and a p99 of 22 ms. The slowest transfer took 295 ms, and four moves failed because the node that was asked was restarting.
