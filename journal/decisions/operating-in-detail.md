# Thresholds and figures behind the manual

Status: current.

The manual says what an operator must do. This note keeps the finer behaviour and the measurements behind that advice,
as of `dab16dd6`. The last two sections are about backups.

## Memory

Give a node 8 GiB, and 2% of its data on top for the tables' indexes and filters. With less, it shrinks its defaults as it starts. It goes by the
least of the machine's memory and the limits of its control groups, of either version, and refuses to start with under 256 MiB.

| part | default | at most, of the memory beyond 512 MiB |
|---|---|---|
| `--block-cache`, about 70 bytes for each balance | 2 GiB | a third |
| `--write-buffer`, of which there may be two | 256 MiB | a sixteenth |
| `--caller-memory`, taken only by large or unread messages | 384 MiB | an eighth, but at least 64 MiB |
| transactions under way, taken only in an overload or a stall | 1.4 GiB | about a quarter, but at least 112 MiB |
| indexes and filters, which `tessera_table_index_bytes` shows | 1.25 to 2.2% of the tables | no bound; [an alert](../../docs/troubleshooting.md#alerts) tells |

A node that serves statements also keeps summaries of its newest tables, which that metric includes. They take 6.4 bytes for each account in each such table, so at most about 140 MB for 3 GiB of ledger rows of 150 bytes.

Flags win over these shares. Nodes that share a machine need a limit each, or `--small`.
Under a limit of 1 GiB, a node that was given five million accounts took 371 MiB at most.

A node also keeps every table open, so leave it a high hard limit on open files, as the systemd unit does.

## Cores

A busy node divides the work of its ranges and requests among the threads that `--lanes` gives it. It has four on eight or more cores, two on four or more, and otherwise one. The nodes of `tessera dev` also need five cores each for four threads, and four for three.
A quiet node wakes none of them, and a single hot range uses only one. They need cores to spare, so give `--lanes 1` to nodes that share their cores with others.
The number may change at any restart, and may differ from node to node.

A node's protocol thread is the first to fill. If it is nearly always busy, and the machine runs nothing else, give it a core to itself with `--protocol-cores 2`. The node's other threads then keep off that core.
This raised the highest rate by about a tenth, and gained nothing below it. Nodes that share a machine each need a different core, and should name all of those in `--avoid-cores`.
Do not pin in a container that has only a quota of CPU time, since other containers use the same cores. A node that may not use its core logs a warning, and runs unpinned.
`tessera dev --pin` chooses the cores for a local cluster, and needs four for each node.

## Change a node's address

If the node advertises a name, point that name at the new IP address. Names are looked up for each connection, and all their addresses are tried.

Otherwise change `advertise` or `listen`, give the node a certificate for the new host, and restart it. It keeps its data, and corrects the map within seconds.
All nodes may move at once, provided that `join` on each names the same few nodes at their new addresses.
Correct `join` on the other nodes too, since one that loses its disk needs it. A cluster that was upgraded allows a move once `tessera upgrade finalize` has run. A node that was down then must first start at its old address.

Peers follow a node only when nothing has answered at its old address for a second, and a copy of its folder that starts beside it ends with code 65.
While the node is down, paused or cut off they would take the copy for it, so never start copies of folders, as for a test, where they can reach the cluster.
An empty disk takes a member's name only at that member's address, spelled alike. For any other, run `tessera node disown NAME` first.

Every flag takes `db1:7401`, `10.0.0.1:7401` or `[fd00::1]:7401`, in either case and with or without a last dot. The port may be left out, and lists may have spaces after their commas.
A scheme such as `https://` or `grpc://` is ignored, since only `--certs` turns TLS on. `--listen :7401` means every IPv4 address.

## A bad block

A node that finds a bad block in its store repairs the file and starts again by itself, under the same identity. Its
log says so, and `tessera status` shows `damaged on` beside each range that lost rows there, until a peer has given it
those rows or a fresh copy. The node votes for those ranges meanwhile, and serves its others as usual.

A sector that the disk cannot read is dealt with likewise. If there are many, or one is in the manifest or the journal, the node first
tries them for 21 s, and takes no part in the cluster meanwhile. If the whole disk fails, or much of the tables or of the journal, it ends with code 74 and gives up nothing.
A table or a manifest that the file system cannot open is tried for 21 s too. The node then gives up all its tables, and takes back the rows that it can still read.
If a folder or any other file cannot be opened, it ends with code 74 at every start: repair the file system, or [replace the disk](../../docs/operations.md#replace-a-disk).

If the log says that a row fails its own checksum, suspect the machine's memory rather than its disk. The node reads the row again, and if it is still wrong, takes it from its peers.
If its key has changed, that can cost its whole block, and all the node's rows if several bits have. The wrong rows are kept as they were found, in a file whose name ends in `-row`.
A bit that flips in a block's offsets just after the block was checked can crash the node, with no such line. If it crashes at each read of that block, give it an empty disk, once the other replicas of its ranges are up.

The damaged files are kept in `current/store/damaged/`. Delete them once no range is shown as damaged, and check the
disk. If a range stays damaged, start its other nodes, and do not empty this node's folder: it may hold the last copy of some rows.

If the fault was one that passes, restart the damaged nodes once it has, one at a time. At each start a node takes back the rows that it can read again, from
`current/store/damaged/`. Tables that were all given up are there as `N-rows-v2/`. A folder `N-originals/` links to the tables that a read of the lost rows needs, so it grows as they are compacted, at most to the size that the store had. A node that is short of room frees the blocks of those tables that have none of the lost rows.
The node deletes it once none of its rows is lost any more, or when it is short of room and others hold its ranges. If a range stays damaged on all its nodes, nothing deletes it,
and it can fill the disk and so stop the node's other ranges: add room, or delete it and give up this way back. Rows are taken back only if the disk can spare twice their size beyond the reserve, or four times their size.
If a start cannot take them back, its log says why.

## A disk is busy

Flushes, compaction, copies, the backlog, spare segments of the journal and the freeing of deleted files share one budget on each node.
Its rate rises while it is used up, and falls when that work delays the journal or the loading of rows. There is nothing to set.
Scans that read from the disk have a rate of their own, which is found in the same way. Those that it has no room for are refused as overload.
A journal whose syncs meet the disk's limit on requests gathers more into each, for up to 2 ms.

| metric | what it tells |
|---|---|
| `tessera_disk_budget_bytes_per_second` | the rate, for reads and writes together; writes alone may be held to less. While it is used up it stays a little below what transactions leave of the disk. It is never under 4 MiB/s |
| `tessera_disk_budget_spent_bytes_total` | which `work` uses it |
| `tessera_compaction_debt_bytes` | what compaction has yet to rewrite. It rises when a node takes ranges, and should then fall back |
| `tessera_disk_freeing_bytes` | what deleted files still take. `df` counts them, and `tessera_data_bytes` does not |

If the debt grows for hours, the disk is too slow for the node's writes: add nodes, or give it a faster disk. From 96 files in RocksDB's
level 0, or 48 GiB of debt, compaction no longer yields, and transactions will feel it.

## Finalize

The *cluster version* says which formats the nodes may write. `tessera --version` names those that a release speaks: 0.8 speaks 7 and 8, and 0.1 only 7.
A new binary keeps to the cluster's version, so nodes of both releases serve together, and no folder is converted.
**To go back**, put `tessera.old` back in the same way. That works until you finalize, however long the new release has run.

```sh
tessera upgrade status      # the cluster version, and each node's release
tessera upgrade finalize    # cannot be undone
```

`finalize` asks every node which versions it speaks, and changes nothing unless all speak the newest. It then writes one epoch, and restarts no node.
Do not roll a node back while it runs. If it ends with an unknown outcome, run it again.

Upgrade the `tessera` command on operators' machines first. The new one works with nodes of both releases, but the older one cannot read a map of version 8.
Applications need no change. These features wait for version 8:

| feature | at version 7 |
|---|---|
| quiet adds pass one another | they wait as other adds do, and a node of the older release also returns their sums |
| outcomes have a version | they have none |
| the guard `before_unix_ms` | it is refused |
| replicas compare each transaction, and their rows, by themselves | only `tessera check` finds a wrong row |
| a verdict needs two replicas, and `--verify-all-writes` | one replica with a wrong row can confirm a payment |
| a node returns at a new address | it refuses to start there |
| every epoch's hash is kept | only recent ones are |

| case | what happens |
|---|---|
| A node is down. | `finalize` refuses, unless you name the node with `--without`. It can then come back only with the new release. |
| The older release is started on a folder that has seen version 8. | It exits with code 65, and leaves the folder as it is. Start the new one. Do not empty the folder instead. |
| The older release runs on an empty folder, or on one that missed the finalizing. | It and its peers refuse each other, and both log which to upgrade. It is cut off until you start the new release on the same folder. |
| A node joins, or loses its disk, before you finalize. | Either release will do, and its folder can go back like the others. |
| A disk that was set aside at version 7 is taken back later. | It opens as it is. |

A new cluster begins at the newest version. `tessera init` and `tessera dev` take `--cluster-version 7` for one that the older release can join.

## Placement by load

Each node times its protocol thread, and from that reports its *capacity*: the load that would keep the thread busy all the time. `tessera status --json`
shows it beside the node's `load`. A node is relieved once it is busy for over 44% of the time, and a tenth more than the nodes that could take its ranges.
The first moves begin about 20 seconds after a load that keeps it over 60% busy, and 45 seconds after a lighter one.

- **Hot ranges**, each with over a quarter of a mean node's load, are moved apart, or to a machine that is at least twice as fast.
- **Cooler ranges** leave a node that is slow or holds a hot one, until it is no busier than the others.
- **Bytes yield to that**, though no node takes cooler ranges beyond twice its share. Ranges with next to no load still even the disks out.
- **Zones** come before both.

For a week, balancing takes no range back to the node that it last left for load, or by your `tessera range move`, and leaves it where you put it.
Nor does it refill a relieved node during quiet hours. A node with twice its share of bytes is the exception. Only a range's last move is remembered, and the week begins again
when the planning node restarts.

Until some node has been busy for a fifth of its time, and at cluster version 7, there are no capacities. Each node is then kept at most 20% above an equal share of the load.
A range that is too hot for its machine by itself may stay there although a faster one is free, since a thread that never rests cannot tell how much more it is offered. Move it by hand.

## Where a range is split

The autopilot knows nothing of what keys mean. It samples the keys of a range's recent transactions, and prefers
short keys as boundaries, so an account stays with its ledger for as long as it can. A ledger that is itself too large is cut,
and with [the guide's layout](../../docs/guide.md#choosing-keys) only old rows leave.

A split must leave an eighth of the bytes, or of the transactions, on its smaller side. For load that must hold in two samples
taken some seconds apart. If no key does so, the range is left whole and `tessera status` names it under `WARNINGS`. With `--json`, the
range has the field `indivisible`:

| `indivisible` | cause | what to do |
|---|---|---|
| `bytes` | Nearly all of them are outcomes at one home key. | Give each request a home key of its own. The old outcomes expire in a day. |
| `load` | The transactions share one key, or use keys that only grow. | Begin such keys with something that varies. The range is still split for its size. |

## Comparing replicas

Every node compares all its rows and outcomes with their other replicas at least once a week. Every minute it also compares the eight keys that
take the most quiet adds, since such adds need not show a wrong balance. A replica that differs from a majority raises the alarm, keeps its
tables under `store/damaged/outvoted-N`, and takes a copy of the range. If no majority agrees, nothing is changed and the range goes on serving.

| option of `tessera serve` | default | meaning |
|---|---|---|
| `--compare-all` | 7 days | the time within which each row is compared |
| `--compare-hot` | 1 minute | how often the hottest keys are |

Rows are due after half that time. A node then reads a page of 512 rows or 128 KiB about once a second, and faster as the rest grow older.
It waits while its disk is busy. Restarts, moves, splits and merges lose no progress, and a node that was down makes up for what it missed.

The comparison goes on whatever is paused, since it moves no range and the fault model relies on it. It begins once the cluster is at version 8.
`tessera status` and `tessera_comparison_overdue` say when it is [overdue](../../docs/troubleshooting.md#check-the-replicas).

## Between nodes

A node takes a peer's messages only under a node's certificate, and only in the name that the certificate gives. A
newcomer can join under that name alone.

The map remembers the name of every node that was removed. From the moment a node learns of a removal, it refuses
all certificates with that name: on connections that are open, for joining again, and for reading the map. The removed
node is told only that it was removed. A node that merely lost its disk keeps its name and its certificate. So does one
that was disowned, so if that machine is gone or stolen, run `tessera node remove` too. That works even after `tessera status` has stopped listing it.

A removal under TLS puts a random number in the map, its *seal*, which the removed node is never sent. No member takes a map that lacks a seal that it
knows, so the removed node cannot make a map that they would take, whoever passes it on. Nor does a sealed name ever join again, whoever asks, even if TLS is turned off.

Every letter shows the seals of its sender's map, and one that lacks a seal of the reader's is not read. So a member that has missed a removal is not listened to until it has
the true map, and it then drops the changes that peers had asked it for. If it has taken a forged map meanwhile, they go on, and it stops when it hears from them, unless the forgery keeps it from listening.
If it has heard from the removed node while it was out of touch, its replicas go into *quarantine*: they take no part until the others have settled all that they knew of, and have given them fresh copies.
A map's usual hash is easy to forge, so the change that adds a seal names the map before it by an HMAC under that seal. No forged map can therefore come by the seal.

`tessera node remove --stolen` leaves no member that has missed the removal. Each must show the hash of a map that has the seal, and have the removal on its disk. One that does not is disowned
for good, and the others must then confirm that too. Once the command has succeeded, nobody reads such a disk's letters again, whatever it was told. If a range needs such a member,
the command fails, and only a new authority helps. [The runbook](../../docs/security.md#a-nodes-key-is-stolen) has the steps.

A node with an empty disk has no map by which to tell a member from a removed node. So it listens only to the nodes that answer at its `--join`
addresses, and to the admin who founds a cluster. Only those are shown the token that a map must repeat to give it a place. Frames from anyone
else are dropped without being decoded, and so are all frames while a node reads its disk at a start. Under TLS, then, **a node that lost its disk
returns only if one of its `--join` addresses is that of a running member**. A node that sets its disk aside while it runs also asks, and listens to, the members
of the last map that it had. So does a node without `--join` after a restart, at the addresses in its folder's file `PEERS`.

Without TLS a new node may take the name of one that was removed without TLS. It then keeps that name when TLS is turned on, until it is
removed in its turn. Certificates are told apart by name alone, so if the removed node had one, it is accepted again.
Under TLS, `tessera status` and the node's log name every node for which this holds. Replace the authority if such a
certificate exists.

## What a caller can cost

All that a node keeps for a connection is charged to a budget: the connection itself, its open calls, the messages that
it has begun to send, and the answers that it has yet to read. The gRPC and HTTP ports share one budget, of 384 MiB
unless `--caller-memory` says otherwise. The port for peers has another of 384 MiB, so clients cannot push out peers.
A known peer's frame is charged 256 MiB at most, so that the largest, of 1 GiB, can arrive, but only one at a time.

A caller may use whatever others leave free. When a budget is exceeded, **the caller who holds most loses a
connection**, the one that has kept the most memory idle for the longest. The calls on it end as unknown, as on any
broken connection, and both clients send them again. The node logs the caller's name, and
[raises an alert](../../docs/troubleshooting.md#alerts).

A *caller* is the name in a certificate, or without TLS an IP address. Connections that have not yet made a call, and
those to the HTTP port without a certificate, all count as the one caller `strangers`, who are the first to go. A node
never stops accepting, so silent connections keep nobody out.

| | limit |
|---|---|
| a connection | is charged 96 KiB, so each budget holds 4,096 by default. They are fewer if they would take over a quarter of the process's limit on open files |
| a TLS or HTTP/2 handshake | 5 s, or 3 s between nodes |
| the headers of a call or of an HTTP request | 16 KiB |
| calls open on one connection | 4,096 |
| a message | 4 MiB to `Store`, 64 MiB for the map that `init` sends, and 64 KiB otherwise |
| unanswered requests on one stream | 8,192; then the stream is not read |
| answers that one connection awaits or has not read | 16 MiB; then its further gets and scans wait |
| requests that wait so, on one connection | 16 MiB; further ones get `RESOURCE_EXHAUSTED` |
| answers that a node is making at once | 64 MiB, at which callers take turns |

The last three apply to requests whose answers can be over 2 KiB: those with a get or a scan, or with dozens of
operations. A payment never waits for them. An answer that is still being made counts as much as the connection's
recent ones, and at least 16 KiB for each get and 512 KiB for each scan. So one connection runs up to about 1,000 gets or 32
scans at once on a node. A read whose answer is far larger than expected may get `RESOURCE_EXHAUSTED`, and fits when it is sent again.

While a connection holds 512 KiB of messages and answers, has 16 MiB of answers queued, or has yet to make a call, it is served by the thread `bulk`,
which it shares with the other such connections. Payments on other connections do not wait for it. Payments on the same connection do,
so give bulk work a client of its own.

The keys that callers choose are hashed with SipHash under a secret key, so nobody can choose keys that crowd one place in a table.
All who ask for a health check, the metrics or a report share the node's next report, and after each report it pauses for 20 times as long as that took, up to 250 ms.

## The usual request

`tessera_stage_seconds` has the stages of one answered request in 17. Each counts in every stage, so the means add up to the mean latency:

    sum by (stage) (rate(tessera_stage_seconds_sum[1m])) / sum by (stage) (rate(tessera_stage_seconds_count[1m]))

`tessera_wait_seconds` says what those stages are made of, on each node:

| wait | is |
|---|---|
| `turn` | one turn of the protocol thread. Its packets and syncs start when it ends. |
| `sending` | the thread's work on its sockets after a turn |
| `gathering` | the rest that a busy node takes between turns, as long as it really lasted; see `--gather` |
| `socket` | how long a packet that arrives at a random moment waits for those three to end |
| `lag` | how long the oldest packet of a turn may have waited in the node |
| `hop` | a packet's time from the start of its sender's turn to the start of its reader's, less that of the same peer's quickest packet of the last seconds. It has all the queueing on the way, and does not depend on the clocks. |
| `sync` | from the start of the turn that asks for a sync to the start of the one that learns of it. The disk's own share is `tessera_journal_sync_seconds_total` divided by `tessera_journal_syncs_total`. |

So `quorum` is about an idle round trip, two `hop`s and a `sync`, and `parts` is an idle round trip and two `hop`s.
What a `hop` has beyond `turn`, `sending` and `socket` was spent in the network, the kernel, or waiting for a core.

## Limits

| | |
|---|---|
| key | 1 to 4,096 bytes, not beginning with the byte 0xFF |
| value | 1 MiB |
| request | 2 MiB, and 1,000 guards and operations |
| stored values that one transaction's guards, gets, adds and appends read | 4 MiB, each key counted once. A value of up to 20 bytes is free if only quiet adds and the guards that suit them read it |
| answer | 4 MiB, 10,000 entries for each scan, and 20,000 for all scans together |
| ranges that one transaction reaches | 2,048, and 20,000 if each is counted once for every scan that covers it |
| the client's clock | at most an hour ahead of the cluster's, since ids carry its time |

A transaction that reads or would answer too much ends as `OPERATION_FAILED`, which is final: split it into smaller ones.
Its `failed_index` names the operation that went over, and is 0 if the guards alone did. Puts and deletes read nothing.
A scan never fails for the size of its entries. It stops early and sets `more`, so a later scan of a full transaction may list nothing.
In a transaction that writes, a scan reaches every range of its span, whatever its limit, so give it an end. Over the limit on ranges the transaction ends as `OPERATION_FAILED`,
whether its guards hold or not, and `failed_index` names the scan. A transaction that only reads reaches as few ranges as it needs. At the limit its scans stop early too,
and it fails in that way only if one has by then found fewer than two entries: scan a narrower span.
Large requests are refused sooner than small ones, with `RESOURCE_EXHAUSTED`. While a node has over 160 MiB of work in memory, each of its busy ranges takes only about two a second
that bring it over 4 KiB. From 200 MiB on, it also takes only about 80 KiB a second of those that bring it over 1 KiB. Send a refused one again.
When scans ask more of the disks than they can give, the excess is refused with `RESOURCE_EXHAUSTED`, and other transactions go on.
The clients try a refused scan again until its deadline, as far as their budget for resends allows, so give a statement a short deadline.

## What the nodes write

Once a tick, one holder of each range ships its writes as a *slice*, and each node puts all its slices in one object. If that holder fails, another steps in.
Every 300 ticks a node joins its small objects into one, and later deletes them.

A *base* is all of a range's rows. A node writes new bases once its slices since the last ones outweigh those.
While they have less than two seconds' worth of the copy rate (512 MiB), it does so once a day at most.
It reads them within its disk's budget, and at a quarter of the copy rate at most.

`prune` deletes only behind a base that follows from the base before it and the slices between them. Nothing follows across a gap, so there it takes two nodes'
bases that agree. If it deletes less than you expect, run `backup now --base`, and prune again once that base is older than `--keep`.

## Figures

`scripts/measure-backup` gave these, with five nodes, the load and the feed all on three cores of a busy host, and a folder on the nodes' own disk.

| at 4,000 transfers a second, three runs each | no archive | folder |
|---|--:|--:|
| CPU for a transfer, µs | 511, 525, 550 | 564, 547, 583 |
| p99, ms | 140, 152, 152 | 350, 132, 188 |
| the feed's lag at p99, s | | 2.3, 2.2, 2.2 |

| seconds and peak MiB, the worst of three runs of each command | 335,000 rows, 82 MB of lines | 2.8 million rows, 659 MB |
|---|--:|--:|
| export, all from slices | 0.64, 108 | 3.7, 128 |
| export, all from a base | 0.18, 42 | 1.3, 48 |
| import | 0.84, 98 | 5.3, 84 |
| verify | 0.14, 57 | 0.58, 73 |
| feed | 0.37, 64 | 1.8, 87 |

`scripts/measure-restore` gave these for one node on the same three cores, in three runs, from a base in a folder.

| restore | 600,000 rows, 70 MB | 6 million rows, 705 MB |
|---|--:|--:|
| MB/s | 89, 95, 101 | 124, 137, 164 |
| the node's peak MiB | 131, 121, 141 | 194, 201, 191 |
