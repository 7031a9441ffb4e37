# The exact limits of promises 7, 8, 9 and 11

Status: current.

[The promises](../../docs/promises.md) state each limit in a sentence or two. This note keeps their exact conditions, the
measured waits and every test, as of `dab16dd6`.

## 7. Progress with a majority, refusal without

A range commits while a majority of each of its replica sets, old and new, works and can reach each other. Without
one its transactions are refused or time out, and its move waits. Both go on by themselves when the majority is back.

*Limits.*
- The client must ask a node that reaches that majority. Nodes do not pass messages on for each other.
- **After a reboot a replica counts only once it has shown that its disk is not old (see 8).** With three replicas, a range therefore waits if one machine reboots without a clean stop while
  another replica is dead or cannot answer, until that one returns or an operator says `tessera node trust --rebooted`. No repair or drain of it can end meanwhile. A disk that is found empty or damaged
  after the same power cut counts as dead, and so does a move's newcomer once it votes. With five, one dead node blocks nothing unless two others reboot at once. After a power cut of all, each range
  waits for its slowest machine, and the map for each of the system range's five, so a large cluster will nearly always need that word then.
  A disk that is being replaced, and may yet come back (R18), counts as dead. **So with three replicas, any such reboot during a refill stops the ranges that still count on that disk, although every machine is up,**
  until an operator gives that word. Only a disk that was disowned with `--force` before its node was started on an empty one is not waited for. After that the command means the new disk.
  [No design](../bugs/what-no-anchor-can-close.md) avoids both this wait and a lost write; `strict-restarts false` chooses the other risk.
- From cluster version 8, a reboot after a clean stop needs no word if the system range works without that node. In exchange, a replica that was stopped cleanly needs either the system range or all its fellow replicas before it counts again.
- A kill, a crash, a pause or a full disk needs no word, as long as the node's anchor outlasts its process. It does not in a container without a tmpfs of the host,
  under another user, or where logind's `RemoveIPC` empties `/dev/shm`. The shipped unit keeps it.
- A replica that has just started counts only once it has heard the others (see 8), so it waits for one that the majority does not need.
  On three nodes with one restarted, the range committed again after 1.1 to 1.4 s if the third was frozen, 4 s if that one heard everything
  600 ms late, and 3 to 7 s if it was deaf but still talked. The last can take 16 s. One that answers probes and nothing else is waited for until it is stopped.
- Under TLS, a member that has heard from a removed node while it was out of touch does not count until it has fresh copies, or until a range has needed it for 2 s. See [quarantine](../../docs/internals/recovery.md#removed-nodes).
- A copy or a patch goes on from a bookmark if its source keeps restarting, but begins anew at each restart of its taker. While a holder is silent, up to 16 holes are patched one by one, and no restart undoes those. Otherwise a range that needs the copy waits. That is a [known issue](../../README.md#known-issues).
- A transaction in doubt on a range without a majority holds up whatever conflicts with it on its other ranges, and
  their moves. What lines up behind it holds up its own keys in turn. Quiet adds pass one that is in doubt, if the balance covers them all. **With exact adds under a heavy, skewed load, most of the hot keys wait:** with two ranges of eight lost,
  [a fifth of Zipf transfers went on, and all the uniform ones that could](bystanders.md).
- While a payer's range lacks its majority, up to 30 transfers to a busy account that shared an attempt with it are still answered. But their rows in that account's range cannot be read, their resends wait, and their ranges cannot finish a move.
- Other keys carry on, however many requests wait. But a node takes about a third of a second to find that its calls have stalled, and may be full until then.
  It keeps at most twice `--requests-max` calls, and refuses every key if that many have stalled, on several ranges. So it does if the attempts
  that wait fill its memory for them, 1 GiB, which takes large values.
- The Rust client sends a refused request again until its deadline, or until its place, one of 32,768, is needed for a new one. The Python client
  keeps its caller's thread until the deadline, so a pool of threads can be used up by one range. Its calls also share one budget for resends.
- A move is turned back if its newcomer has no room, or cannot be fed faster than the range is written to. No writer is slowed for it, but the rate limit gives way at the next try. If that befalls
  every node that could take the range, a repair or drain does not end, and an alert says so.
- A refusal is not instant. Until a node has missed its peers for 200 ms, a call may instead end as unknown, after
  up to 5 s.
- Changes of the map need the system range's majority. Transactions do not, but a node that is over 1,024 epochs behind serves only once one replica of the system range is up.
- A balance with an add in doubt cannot be read. A read that holds up quiet adds may be refused after 20 to 250 ms, and an older write with an unconfirmed scan in that range may then end as unknown.
  A scan over several ranges keeps its turn instead, so one that meets an add in doubt can stop the busy keys of those ranges for up to 5 s.
- A range halts while two of its replicas differ and the third is away (see 12).
- A key that is flooded through several nodes may commit nothing while its replicas are far apart or sync slowly. That is a [known issue](../../README.md#known-issues).
- On nodes that are short of CPU, transactions over thousands of ranges can stop most payments, and overload can starve a read of all ranges or a change of the map. These are [known issues](../../README.md#known-issues).
- In the turn in which a split or a merge gives a replica its new span, it ignores requests for votes. Those attempts wait until they are sent again or recovered.
- A move is turned back once a majority of the range's replicas have not heard its newcomer for 10 s, or it has not heard a majority of them.
- Transactions that conflict and cross ranges run one after another, a message apart. Beyond that rate they are
  refused as overload, so progress is the cluster's, not each request's.
- A writer is refused when its own keys, or the scans over them, have kept others waiting. A chain in which every transaction
  conflicts only with one that began just before it is not seen that way, and is bounded only by each node's room for requests.

*Caught by* the harness's trials, and its scenarios `lost-majority`, `crowded-outage`, `lossy-majority` and `stalled-move`. In the simulator
everything must finish and be forgotten once the faults end, and `testing/sim/tests/schedules/bystanders.rs` floods a range that is in trouble.

## 8. A node with a bad disk does not vote (R14)

A node whose journal is empty, damaged or older than what its peers remember of it sets that disk aside, joins as a new
member and is refilled. The same command line starts it. No other mishap, a full disk included, costs a node its disk.
Nor is its place given up while any range needs it for a majority (R16): a node on the wrong folder then waits, and can be
started on the right one. It is not ready until it has been refilled, and no kill can undo that. If the refill has begun, the right folder still takes its place again,
for as long as it is a replica of any range (R18). Ranges that have passed to the wrong folder meanwhile count on that one.
A loss too small for anyone to remember, such as the journal's last group of writes in a power cut of all nodes, is repaired:
every replica that starts takes on its peers' votes and promises before it casts any.

A store names its node, and has a running hash of the journal up to its last batch. Beside another node's journal, or another history of its own, it is refused with code 65 before any file is changed.
A file of another journal or history among the node's own counts as damage to the journal. A staged copy, a sound table of one, or a kept folder of tables from the store's other history is not used. Other single files of that history [can still pass](../../docs/promises.md#outside-the-fault-model). The node's own
older store is brought up to date by the journal, or by copies if the journal no longer reaches back to it.

Damage to the store costs rows and no promises. The node starts again at once, under the same identity. The replicas that
had rows in the bad block go on voting, but neither execute nor give whole copies until peers have replaced those rows. Their other rows
stay in place until then, and the damaged file is kept. A bad compressed block that is smaller than its own key, which is rare, costs all the rows of its file.

An old disk looks sound from within, and so does a journal whose end is cut off or zeroed. So a replica that starts goes on without an absent voter only if its disk is *proved whole*.
The proof is the node's *anchor*, a file in memory that says how far the journal had come, or the token of a clean stop, which only one start can use. Without either, as after a power cut, or if the journal is short of the anchor or a copy, the replica waits
until sound peers that cover each of its quorums have answered, or for an operator's word. If two starts are made from one clean stop, the disk that used the token may be set aside and refilled when a witness of the other returns. The ranges in which the token counts do not halt. A copy of a folder that runs beside its node is not taken for the node, unless a peer has not heard that node for a second. The node may then end, or set its disk aside. A disk that was set aside on a
peer's word or an operator's can be taken back when a range needs it, unless it was disowned by force or its node was removed.

*Limits.* A starting replica waits for as long as it takes for a majority, itself included, and for every other replica that answers its probes. With a disk that is proved whole, it asks the silent ones for a second, in which no pause
of its own counts, and those that talk but do not hear it for three. A node whose sync has taken a second is silent. Once it has heard of a vote, it also waits for the transaction's body. That comes with the answer unless it is
committed, and so in every majority, or the range has over 1 MiB undecided. In that last case a witness that dies just then holds up a
replica that has rebooted, until it is back or an operator speaks. One that has the lost writes only in its rows holds it up until it is back. These things go unnoticed:

- **What no anchor can show**, beside an absent witness: a machine that is set back together with its memory, unless its hypervisor reports that; a majority that is set back in place and rebooted; and a folder that was left on its old
  machine after a copy of it was trusted elsewhere. Each is [proved to look like a harmless run](../bugs/what-no-anchor-can-close.md), and can lose writes. So can a disk that is old though an operator trusted it, or any rebooted
  one if `strict-restarts` is off. The ranges concerned halt and raise an alarm if the witness returns while the node still holds them, but that is no guarantee.
- **A machine that is set back with its memory, if only a one-way link has shown its witness the lost writes.** That witness shows it by the letters that it has had, [unless](../bugs/machine-set-back-with-its-memory.md#what-is-left) a kill has taken the record of those, or the link had long worked only one way, or has since lost many. So too if an old letter of the witness comes again before its next.
  Any other witness shows the set-back however late it is heard. Each range in which the node makes a quorum without a witness of that last kind then halts, even if it has lost nothing.
- **Damage that nothing reads.** A flipped bit in a data file is found when its block is next read, and until then
  the range has one good replica fewer than it seems to. `tessera check` reads every value and every unexpired outcome on every replica, compares them
  at one point of the order, and names a replica that differs. The cluster does the same by itself once a week, and repairs that replica.
- **A row that is missing or old because a bit has flipped in memory**, in its key or in what leads to it, such as a filter. Each new table is read back before it is used, and a block of rows is checked each time that it is read. Each stored row has a checksum of its own, so one that changes later is never served or copied, and is repaired like a bad block.
  But a read of the true key finds nothing to check, until a scan, a copy or `tessera check` meets the changed one.
  Until then, a key that has changed to a higher one also hides the rest of its table from a scan that comes to its place.
- **A wrong row with a valid checksum**, as after a bit has flipped before the row reached the store. A move copies the replica that it replaces, so it neither spreads such a row nor drops a right one.
  But a copy must come from another replica if that one is dead, damaged or too slow, or if a replica is added or catches up. It is not compared with a second, and can spread the row.

Some damage costs more than one block. A bad index or list of tombstones costs the rows of every range in that table. A table
that is missing, cannot be opened or has a bad last kilobyte, or a bad manifest, has the node give up all its tables. They are kept, and it takes back the rows that it can still read, as told below. A wrong length in the manifest is put right, and costs no row.
Only a manifest whose end looks like the work of a crash, beside a journal that can replay what followed, has [its newer tables deleted](../bugs/manifest-ends-in-zeros.md). The replay writes their rows again, since all that it needs stays until the journal is trimmed.
Replicas that have lost different rows fill each other's holes. One that is behind does so too, where it has missed no write or once it has replayed the damaged replica's backlog.
A range stops, and refuses new transactions, if rows are lost on every up-to-date replica and nothing shows that an older replica has them right.
A sector that the disk cannot read is damage like a flipped bit, if it keeps failing while the disk answers all other reads. More than 16 in one table, or one in any other file of the store or the journal,
must go on failing for 21 s. If other reads fail too, as they do in over a quarter of the other tables' sectors or of the journal's, the fault may pass: no row is given up, and the node ends with code 74.
If the sectors come back, the node takes the rows back at its next start. It needs room for twice those rows. That holds too if the damage cost all its tables, or struck a copy that was not yet flushed or the notes of later writes, however many such mishaps follow each other. A block of rows that stays bad keeps only its own keys lost, and the one before them. A table that is missing, or whose end stays bad, keeps the keys from its first to its last lost. [Those can be nearly all](../../docs/promises.md#outside-the-fault-model), and they are all if it has the latest notes. Damage that is gone when the node looks again costs nothing, and ends the node only the fourth time in a minute.

An empty node knows its cluster by `--join`. One that has no `--join`, and the name and address of a dead member, cannot be told from that member
returning on a new disk. A wiped member waits if all its seeds are down, and are spelled otherwise than the nodes advertise themselves.
Under TLS an empty node listens to its seeds alone, and so waits for as long as all of them are down. One that has no seeds, and has kept its folder, asks the members of its last map.

*Caught by* the harness's `empty-disk`, `old-disk`, `old-disk-without-witness`, `journal-flip`, `journal-tail-flip` and `data-flip`. It fails if an
old disk is not found out, if any node gives up a disk whose journal was sound or repairs a store that was not damaged, and if a node on an `empty-folder` takes its own place. Its scenario `bad-blocks` damages every replica of a range, and then again during a refill.
`crates/store/tests/damage.rs` flips bits all over the store, and the simulator has `bad-block`, which `scattered_damage.rs` combines with lost disks and failed reads. `anchors.rs` and `wrong_folders.rs` in `testing/sim/tests/schedules`
play the waits, `irreparable.rs` the first limit, and the simulator's `relapse`, `absence` and `bereavement` the small losses; `crates/node/tests/data_folder.rs` has each kind of folder.

## 9. A node ends only when it must

A failed write or sync ends the process with code 74, before anything that depends on the write is said. No
other fault ends it, apart from a signal to stop, its removal from the cluster, a lack of open files, and a restore that its hypervisor reports.
A log that nobody reads stops no payment, but an administrator's action is refused unless its audit line is written within 2 s.

A full disk does not. One that is nearly full stops no payment while the other replicas are a majority with room. Its node takes on no more growth before it is full, whether by voting or by catching up,
and catches up when it has room. A range in which no majority has room refuses puts, adds and appends with RESOURCE_EXHAUSTED, while reads, deletes, outcomes, changes of the map
and drains go on. Writes resume by themselves when [there is room](../../docs/troubleshooting.md#a-disk-is-full). A node whose disk is filled by something else waits for room, as if it were down.

*Limits.* A replica that has no room for what it has missed counts as down, so its range survives one failure fewer. A drain needs [room on its takers](../../docs/operations.md#drain-and-remove-a-node). Deletes and `outcome` write
a little too, and are refused once they have used most of a majority's reserves. Expired outcomes give their room back without any write, though some may stay for one more retention.
A disk that stalls does not end the node, which is then as good as down.
Three further faults do end a node: a file other than a table or a manifest that cannot be opened because the file system's own records are bad, an offset in a block that has changed in memory, and a copy or a map that no sound member writes.

*Caught by* the harness, which fails on any other exit, a full disk's included, and on a node that outlives a failed sync of its journal;
`crates/tessera/tests/commands/full_disks.rs`.

## 11. Nothing piles up

Under overload a request waits, and is refused if its answer would come too late or the line is full. A node that is away holds up no move, and the others keep only a bounded backlog for it.

*Limits.* Attempts in doubt (see 7) are remembered until they are decided. Outcomes take space for the retention time.
Connections, unfinished messages and unread answers are [charged to a budget](../../docs/security.md#what-a-caller-can-cost), and when it is exceeded the
caller who holds most loses a connection. That can be an honest one, which has thousands of connections or hundreds of MiB of requests on their way to one node.
The charges for the buffers of TLS and HTTP are estimates, and the allocator keeps freed memory for a while, so a node can grow by
about twice the budget. The kernel's socket buffers are not counted. Memory is shared fairly among callers, but CPU and disk are not: one that
kept appending to four values of 1 MB tripled the p99 of transfers. A connection that holds large messages or answers is served by another thread, which it shares with all such connections, so payments that are sent on it wait with them.
Under [sixteen attacks](what-callers-cost.md#again-on-disk-and-on-the-flat-data-path), a node grew by less than 600 MiB, and the p99 of transfers on other connections stayed within twice that of an unattacked cluster
in all 90 runs. An earlier series had one miss, of 2.1 times, that is not explained.
One request [reads at most 4 MiB of stored values](../../docs/guide.md#limits), so it writes at most about 6 MiB. Each range applies that limit by itself before the
ranges add up, so a node that holds many of a request's ranges may load 5 MiB for each. Many such requests at once [wait for room](../../docs/internals/protocol.md#overload-and-slowness), and so do later ones on their keys. A scan steps over deleted rows until they are compacted, which
begins unasked. No writer waits for it, but it keeps in memory the write buffers that it began with, and what has since been overwritten in its span.
Scans beyond what the disks can give are refused. They share one queue on each node, so a few slow ones can have quick ones refused.
Disks that were set aside are deleted only down to the newest three, unless the node needs their room (R17).

*Caught by* the harness: after each round every node must have forgotten every attempt. It prints memory and disk
use. `tessera-harness scenario frozen-node` fails unless they level off while a node is away. `crates/tessera/tests/commands/callers.rs` attacks every port
of a node, with and without TLS, and fails if the node grows by 1 GB or turns an honest client away.

## Outside the fault model

Each of these has a test that shows it and is [expected to fail](../../docs/testing.md#reproductions-of-bugs). Those with a test in `irreparable.rs` [cannot be closed by any design](../bugs/what-no-anchor-can-close.md).
The others need a member that lies, memory or files that change unseen, or a majority that has failed. The last one is only a wait.

| what sets it off | what to do | test |
|---|---|---|
| **A majority of a range's disks is set back in place, and their machines reboot.** If no replica is heard that knows better, it looks like a power cut, so the writes since then are lost without an alarm. No system can tell. | Never restore a data folder from a snapshot. An empty folder is always safe. | [script](../../testing/reproductions/old-disks/a-majority-of-old-folders-serves-without-a-word.py), [irreparable.rs](../../testing/sim/tests/schedules/irreparable.rs) |
| **A machine is set back with its memory and its hypervisor does not report that,** while the only replica that knows better is absent. That looks like a pause, and writes can be lost. That replica usually exposes the set-back when it is heard again, however late. | Never resume a node from a snapshot of its machine. `tessera status` names the virtual machines that would not be told. | [irreparable.rs](../../testing/sim/tests/schedules/irreparable.rs) |
| **Such a set-back can stay hidden after that replica is back.** This takes two mishaps. First, none of the replica's letters had reached the machine since the snapshot, or an old one comes again before its next. Second, one of three things has happened. The machine's node or the replica was killed in the wrong quarter of a second. Or 16,384 of the machine's letters had gone unanswered before the snapshot. Or the replica has since had the machine's letters in 16 broken runs. | The same. | [rollback.rs](../../testing/sim/tests/schedules/rollback.rs), [acknowledgement.rs](../../crates/protocol/src/trust/acknowledgement.rs) |
| **A machine is paused, its node's folder is moved, and the machine is resumed,** after a forged letter has given that member an [arrival](protocol-in-detail.md#disks-and-clocks-that-lie) of the highest rank. A replica that came after the move cannot tell the resumed node of it, so writes can be lost in the same way. | Never resume a paused node whose folder has run elsewhere. | [left_folders.rs](../../testing/sim/tests/schedules/left_folders.rs) |
| **A node's folder is moved and trusted by an operator while a replica is absent, and the old folder is later started on its old machine**, while no node is heard that knows of the move. Writes since the move can be lost. | Delete the old folder whenever you move one, and before `tessera node trust`. | [script](../../testing/reproductions/old-disks/a-folder-left-on-its-old-machine-is-trusted.py), [irreparable.rs](../../testing/sim/tests/schedules/irreparable.rs) |
| **A removed node's key is in the wrong hands, and a member was away during a removal without `--stolen`.** That member still trusts the key, and so does a node with an empty folder that has the removed one among its `--join` addresses. It can be made to give wrong answers until it hears from another member, or for good by a forged map. It keeps false rows, votes and restarts to itself only if it had been out of touch with every quorum for a second, and the other replicas can do without it until it has a fresh copy. Otherwise they apply a write that nobody voted for, read a false row, or stop hearing a sound member. A halt, a fence or a timestamp far ahead that was made up is passed on in any case, and such a fence can stop its range for good. The member can also be made to give up its sound disk, or to doubt it and wait for the other replicas. | [Remove the node with `--stolen`](../../docs/security.md#a-nodes-key-is-stolen), and replace the authority. Take the removed node out of every `--join`. | [revocation.rs](../../crates/tessera/tests/commands/revocation.rs), [forks.rs](../../testing/sim/tests/schedules/forks.rs), [quarantine.rs](../../testing/sim/tests/schedules/quarantine.rs), [lies.rs](../../testing/sim/tests/schedules/lies.rs), [forged_maps.rs](../../testing/sim/tests/schedules/forged_maps.rs) |
| **A member gives a map that no sound node writes, or a copy whose rows are out of order or belong to another range.** The node that takes it can end. It takes a node's key, or without TLS a way to the port for peers. | Use TLS, and let only nodes reach that port. Start the node again. | [chunk.rs](../../crates/store/src/copy/chunk.rs) |
| **A row is wrong before it reaches one replica's store**, as after a bit flip while its transaction runs, so that its checksum holds. Another replica is dead, damaged or far behind, or one is added. That copy may come from the wrong one, if no comparison has found it yet. Its row then has the majority. | Use memory that corrects errors. The replica that is then outvoted keeps its tables in `store/damaged/`. | [wrong_rows.rs](../../testing/sim/tests/schedules/wrong_rows.rs), [absences.rs](../../testing/sim/tests/schedules/two_parts/absences.rs) |
| **A bit flips in memory in what leads to a row:** in a table's filter, index or tombstones, in the tombstone of a span that was just cleared, in a key that waits in the write buffer, or in a block in the moment after its checksum was checked. That replica reads rows as absent or as they were before, or crashes, and a copy can spread that. A drain finds a key that has changed in the buffer, and a restart mends a filter or an index that has changed since it was written. What a compaction has misread stays, and a changed key is repaired once something meets it. | Use memory that corrects errors. The comparisons find what lasts. | [cached_blocks.rs](../../crates/store/tests/cached_blocks.rs), [buffer.rs](../../crates/store/src/rows/buffer.rs), [wrong_rows.rs](../../crates/store/tests/damage/wrong_rows.rs), [block_offsets.rs](../../crates/store/tests/block_offsets.rs) |
| **Single files inside a store are replaced by those of the other history of a machine that was set back with its memory**, such as one table in `rows-v2` or in a folder under `damaged`, or what a repair has kept of a bad copy. Both histories draw the same random names, so the node can take them for its own, and give wrong answers. All of `rows-v2`, also once it has been given up or kept for a bad block, a staged copy or a sound table of it, and any file of a journal are found out. | Never copy single files into a data folder. An empty folder is always safe. | [foreign_parts.rs](../../crates/store/tests/foreign_parts.rs), [foreign_kept_parts.rs](../../crates/store/tests/foreign_kept_parts.rs) |
| **An old disk that was trusted wrongly has forked the map at cluster version 7, and the branches first meet when one is over 65,535 epochs ahead.** If the node that is ahead has restarted or joined since, and its disk is under 1.5 GiB, fewer are enough. The fork raises no alarm, and the node that is behind takes the newer map. | Finalize the upgrade, after which every epoch's hash is kept. Trust no disk that may be old. Start a node that has been away for months on an empty folder. | [lineage.rs](../../testing/sim/tests/schedules/lineage.rs) |
| **In a cluster of three nodes, one is started on an empty folder, and a second disk dies in the second or two in which the system range passes to that folder.** So too in a larger one whose system range has three replicas, if no other node is up and has room that could take that node's place without crowding a zone. That range needs both of the node's folders at once, and only one can run. The map never changes again, so the dead disk cannot be replaced, and ranges that were passing too never answer. | Let no node start before its volume is mounted, or give each zone a second node. Keep the folders. | [two_folders.rs](../../testing/sim/tests/schedules/two_folders.rs) |
| **The end of a table stays bad, and no other replica has the rows.** The keys from that table's first to its last stay lost, although its other blocks are sound. For a recently written table those can be nearly all keys. All rows stay lost if the table with the latest notes is bad at its end, or missing. | Bring another replica back. Keep `current/store/damaged/`. | [passing_over.rs](../../crates/store/tests/damage/passing_over.rs) |
| **The only replica that is up to date has a bad block, one is dead, and the third is far behind:** it has missed writes close to the lost rows, and cannot replay them, because no backlog has them any more or the range has since split, merged or moved. The range refuses everything, although the third may have the rows. | Bring the dead node back. Keep the folders. | [damage.rs](../../testing/sim/tests/schedules/damage.rs) |
| **A machine reboots without a clean stop while another replica of its range is absent.** The range waits, since it cannot tell that from an old disk. | Bring the absent node back, or, if no disk was restored, run `tessera node trust --rebooted` as `tessera status` spells it. | [irreparable.rs](../../testing/sim/tests/schedules/irreparable.rs) |
