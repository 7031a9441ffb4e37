# The list of promises

Status: a record of the builds that it names.

These are the promises of Tessera's requirements and of its own documents at `40a5ed0`. Speed targets are left out. The list and its numbers are fixed,
so that every build is checked against the same one; [the journal](promise-checks.md) has the results. It also describes the documents as they
were at that commit. [promises.md](../../docs/promises.md) says where each promise ends today.

A *record* is every call that clients made, with its times, its node and its answer, beside the faults, the nodes' exits, their maps and the operators' commands.
Where a document's *Limits* weakens one of the requirements, the promise stands here at full strength, and the weakening is noted.

Sources: **requirements** (what Tessera was commissioned to do), **user** (what its first user, a payments company, asked for), **P1** to **P11** (`docs/promises.md`), **proto** (`proto/tessera.proto`),
**admin** (`proto/admin.proto`), **help** (`tessera --help` and that of its commands), and the other documents by name.

## The requirements

| # | promise | source | what proves it broken | weakened by the documents at `40a5ed0` |
|--:|---|---|---|---|
| 1 | What is acknowledged stays: through any minority crash of each range, a crash of all nodes, the loss of a minority of disks, and every later move, split and merge. | requirements, user, P1 | A committed write is missing from a later read, or from the final one. | P8, README: a disk rolled back in place while its witnesses are silent can lose it. |
| 2 | It is acknowledged only once it is durable on a majority of every range that it touches, old and new set alike. | requirements, proto, P1 | A commit while no majority of a touched range ran; a write lost in a power cut of all nodes. | P1: the writes themselves may have to be computed again. |
| 3 | Committed transactions have one order that explains every result: gets, scans, sums, and guards that fail. | requirements, P2 | A cycle of dependencies; two writers that follow the same version; a result that no order gives. | P8: as 1. Runbook: a damaged replica gives wrong rows until it is replaced. |
| 4 | That order agrees with real time, on every node, and on a range's new owner. | requirements, P2, guide | A read misses a write that was answered before it began, or sees one that was sent after it ended. | as 3 |
| 5 | A transaction is never partly applied. | requirements, P3 | One of its writes is seen and another is not; the total of the money changes; a ledger row without its transfer. | as 3 |
| 6 | A timed-out transaction's outcome can be asked by its id. The answer is true, and the same ever after, across moves. | requirements, P4, README | Two verdicts for one id; COMMITTED without the writes; writes under any other verdict; NOT_SEEN after a verdict. | P4: only for the retention time. `tessera check` does not compare outcomes. |
| 7 | During a change, a transaction is at worst delayed, or refused with an error that allows a retry. | requirements | A well-formed request gets INVALID_ARGUMENT, ALREADY_EXISTS, OUT_OF_RANGE, NOT_FOUND or INTERNAL without cause. | |
| 8 | All nodes that accept epoch N hold the same map for it. | requirements, P6 | Two maps for one epoch; a map whose ranges overlap or leave a gap. | |
| 9 | No node serves a read for a range that it does not own, or has not finished syncing. | requirements, P6 | A stale or empty read from a node that has just gained or lost the range, woken, or started. | P6: any node coordinates. |
| 10 | A range makes progress while a majority of its old and its new replicas is reachable. | requirements, P7 | With such a majority, a range commits nothing for a minute. | P7: not while a restarted replica waits for one that answers probes only; not for keys behind an attempt in doubt on another range; not when a node is full of stalled calls; not when two survivors each forgot what the other lacks; the client must ask a node that reaches the majority. P8: not for a copied folder or a halted range. P9: one nearly full disk stops the writes of all its ranges. |
| 11 | Without that majority the system refuses. | requirements, P7 | A commit or a read that began and ended while no majority of a touched range ran. | P7: a call may end as unknown instead. |
| 12 | Once the faults end, everything goes on by itself: every range commits on every node, every id gets a final outcome, every move ends. | requirements, P7, alerts | A minute or more after the last fault: a range that does not commit, an id in doubt, a move under way, a node that does not serve. | P1: not after a majority of disks is lost. P8: a halted range waits for an operator. |
| 13 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | user | Any breach of 1 to 9 in a record with only those faults. | |
| 14 | A node that comes back with an old or empty disk catches up before it votes or answers. | user, P8, runbook | Any breach of 1 to 9 after such a start; the node never serves again. | P8: a rollback in place whose every witness is absent goes unnoticed; snapshots of all nodes too. |
| 15 | Data that was confirmed, or cannot be replaced, is never lost. Nothing automatic gives up a disk that a majority needs. | user, P8, help | A sound disk is set aside; the last copy of a row is deleted or overwritten. | P8: a range stops if all its current replicas lost rows, even different ones. P11: only the newest three disks that were set aside are kept. |
| 16 | Nodes join, leave and trade ranges while transactions keep committing. | requirements, README | No commit on a range during its move, split or merge, with all nodes up; such a change that never ends. | P7: changes need the system range's majority. |
| 17 | A copy converges under writes. | requirements | A move of a busy range that neither ends nor is turned back. | P7: it is turned back if writers outrun it, and a drain or repair may then never end. |
| 18 | A node that was paused through many epochs catches up. Meanwhile epochs are retired, moves go on, and memory stays bounded. | requirements, P11 | It stays behind; moves wait for it; attempts or generations pile up. | P11: attempts in doubt are kept until they are decided. |

## The contract

| # | promise | source | what proves it broken |
|--:|---|---|---|
| 19 | An id runs at most once, however often and to however many nodes it is sent. Only the call that ran it gets results; the others are `replayed`. | P3, proto | A write applied twice; two calls with results; `replayed` on the only call that can have run it. |
| 20 | Another transaction under a used id gets ALREADY_EXISTS, and nothing happens. Under a cancelled id it gets CANCELLED. | P3, proto | The second body is applied, or is told the first one's verdict. |
| 21 | After ABORTED, RESOURCE_EXHAUSTED, OUT_OF_RANGE, FAILED_PRECONDITION, NOT_FOUND, INVALID_ARGUMENT, ALREADY_EXISTS or PERMISSION_DENIED, that call has applied nothing and never will. | P5, proto | An id whose every call was refused has writes, or a verdict other than CANCELLED. |
| 22 | GetOutcome closes an id that has no outcome, for good. With `peek` it changes nothing. | P4, proto | A write after CANCELLED; CANCELLED for an id that nobody closed; NOT_SEEN without `peek`. |
| 23 | A failed premise gives FAILED_PRECONDITION and no outcome. Of all tries under one id at most one runs, and the others replay it. | proto, guide | Two tries applied; a try applied though its premise had changed; a premise refused that held. |
| 24 | Guards and operations mean what the contract says: guards see the state before, operations run in order and see earlier writes, `failed_index` names the first failure, an overflow or a non-integer fails the whole. | proto, guide | A verdict or result that differs from the contract's on the state that the transaction saw; an overdraft. |
| 25 | A scan lists exactly the keys of its span, in order, across ranges, with no phantoms. `more` says whether there are further keys. | proto, P2 | A missing, deleted, foreign or misplaced entry; a wrong `more`. |
| 26 | A version is not empty, is the same on every replica, and differs after each write. | proto | One version for two writes; two versions for one. |
| 27 | Values come back byte for byte, up to 1 MiB. Each limit is exact, and what is over it fails whole. | proto, guide | A changed byte; a request within the limits that is refused for its size, or one beyond them that is applied. |
| 28 | Any node answers any call. On a stream each request is answered once, under its tag. | proto | A tag answered twice, or never on a stream that lives; a node that refuses for good. |
| 29 | Conflicts cause no aborts, and a hot key takes no locks. | README, guide | A final verdict other than the guards' own because of a conflict. (P7: overload may be refused.) |
| 30 | Outcomes are kept for the retention time, and then the id gets OUT_OF_RANGE and never runs again. | P4, proto | OUT_OF_RANGE too early; an expired id that runs a second time. |
| 31 | No clock, however wrong, causes a wrong answer. A jump of all clocks expires no id; one machine or zone moves the cluster's time by at most 2 s. | P10 | Any breach of 1 to 9 or 30 under wrong clocks. |
| 32 | A call that names another cluster gets NOT_FOUND. A client keeps to its first cluster. An empty node joins only the cluster that `--join` names. | proto, guide, runbook | A write, a map or a node in the wrong cluster. |

## The clients and the command line

| # | promise | source | what proves it broken |
|--:|---|---|---|
| 33 | `NotApplied` and `Rejected` mean that nothing was or will be applied. A saved id never ends in `NotApplied`. A failed `outcome` or `peek` is `Unknown`. A receipt is true only if it committed. | guide, clients | A write of such a call; another kind of exception. |
| 34 | A client's own resends never pay twice. `read_then_write` applies at most one try, and only if nothing that it read has changed. A read always has its results. | guide, clients | A doubled or lost update. |
| 35 | A call ends by its deadline. The client finds the nodes that live, and follows the map. | guide, clients | A call that outlasts its timeout by far; a client that stays dead after the faults end. |
| 36 | Exit codes are true: 0 is done, 2, 3, 4 and 8 changed nothing, 5 is unknown; `tessera outcome` gives 0 only for a commit. The same holds for the codes of `Change`. | help, runbook, admin | A change that was reported done is not in the map, or one that was refused is. |

## Nodes and operators

| # | promise | source | what proves it broken |
|--:|---|---|---|
| 37 | A node ends only on a signal, on its removal (77), or on a failed write, sync or read (74), before it says anything that depends on it. The same command line always starts it again. | P9, help | Any other exit or a panic; a node that cannot start. |
| 38 | A full disk ends no node and costs no disk. Reads, deletes, outcomes and drains go on, and writes resume by themselves. | P9, runbook | An exit, a lost disk, or writes that stay refused when there is room. |
| 39 | Damage is found by checksums and never served. A bad block costs only the rows of its ranges, which are copied again; a bad journal costs that disk, which is refilled. | P8, runbook | A wrong answer, or a range that stays damaged, after a flipped bit. |
| 40 | Replicas hold the same rows. `tessera check` finds any that differ, blames no sound one, and changes nothing with `--dry-run`. | P8, runbook, help | Exit code 9 where nothing was damaged; 0 where replicas differ. |
| 41 | A drain moves every range off a node, up or dead. A removed node holds nothing, and exits with 77. A new node takes its share. A lost disk is refilled. | runbook, help | Any of them does not end; a range is left with too few replicas. |
| 42 | The autopilot repairs, splits, merges and balances, and only by changes that an operator could order. It holds back when many nodes are quiet, and paused parts do nothing. Replicas are kept in separate zones. | autopilot, runbook | A dead node keeps its ranges; a breach of 1 to 12 by its moves; a move by a paused part. |
| 43 | On SIGTERM a node answers what it has, and exits with 0. A rolling restart shows applications no error. | runbook, help | Another exit code; a node that does not end; an error from a client. |
| 44 | A folder that is another node's, in use, or in an unknown format is refused (65, 75) and left as it is. A node never founds a cluster by itself. | runbook, help | The folder is changed or used. |
| 45 | A range that went on without a lost write halts and raises an alarm. No range halts otherwise. | P8, runbook | Replicas that differ with no alarm; a halt although every witness was up. |
| 46 | Nothing piles up. Overload is refused, every queue has a bound, and finished attempts are forgotten. | P11, architecture | Memory or disk that grows without bound; attempts still remembered long after the load ends. |
| 47 | `status`, `/readyz`, `/livez`, the metrics and the alerts tell the truth. An outage fails no survivor's health check. | alerts, runbook | A node called ready that does not serve; an alert that stays silent in its own case. |

## Security

| # | promise | source | what proves it broken |
|--:|---|---|---|
| 48 | With certificates, every port speaks only TLS 1.3 with a certificate at both ends, but for `/livez` and `/readyz`. Without them a node listens only on loopback, unless `--insecure`. | security | Any other answer without a valid certificate. |
| 49 | A role can do only what its column says, and only under its prefixes: guards, operations, scans and home keys. | security | A read, write, close or change beyond them. |
| 50 | A peer speaks only in its certificate's name. A removed node's name, an expired certificate and a dropped authority are refused, on open connections too. | security | Such a connection is served. |
| 51 | No caller can crash a node, grow it beyond its budgets, or keep others out. | security, P11 | A crash, unbounded growth, or an honest client turned away. |
| 52 | Every admin action is in the audit log, before it starts. | security | A change that was asked for, with no line. |
| 53 | Certificates and the authority can be replaced while the cluster serves. | security | An outage during the documented steps. |

## From cluster version 8

| # | promise | source | what proves it broken |
|--:|---|---|---|
| 54 | A quiet add means what an add means, and returns nothing. Its guards are exact at their bounds, and an exact read or a version guard meets all the adds before it and none after. | proto, guide | A verdict, balance or version that the order of the versions does not give; a cycle through real time. |
| 55 | A committed transaction with an id has one version: in its first answer, its replays, its outcome and its rows. Any other has none, as has one below cluster version 8. | proto, P2 | Two versions for one id; a version that is missing or not due. |
| 56 | Run singly in the order of their versions, transactions give the same answers. Of two that write a common key, one that was sent after the other's answer has the greater. A key has the greatest version of its writers. | proto, P2 | A writer or a read that is out of that order. |
| 57 | `before_unix_ms` holds just if the transaction's timestamp is earlier. It is refused below version 8. | proto, P2 | A commit at or after its deadline; an early failure; a verdict before the upgrade is finalized. |
| 58 | A request that is refused for its deadline has applied nothing. | proto, guide | A write or a verdict of such a request. |
| 59 | A resend or a question that joins a running attempt is told that id's true outcome, as a replay. | protocol | A breach of 6 or 19 to 22 among calls that one node gets at once. |
| 60 | One wrong replica makes no money. | P12 | A payment across ranges that only the wrong balance covers; a final balance that differs from its ledger. |
| 61 | A wrong row that changes a verdict is found, reported and repaired. | fault model, P12 | A minute later `tessera check` does not pass, or no log names the row. |
| 62 | A cluster of the older release can be upgraded node by node, rolled back, and finalized. `finalize` changes nothing while an older node is a member. | runbook, changelog | Any breach of 1 to 9 in such a run; a `finalize` that succeeds too early, or never. |
| 63 | Requests that share an attempt each keep their own verdict, results, outcome and version. | proto, protocol | Two commits with one version; a breach of 3 to 6 or 19 to 24 among the requests of one batch. |
| 64 | A delegate that is killed, frozen, slowed or cut off costs only time. | protocol | Any breach of 1 to 10 while one node after another fails for a moment. |
| 65 | A request with a deadline waits its turn, unless its answer would come too late or too many are waiting. | proto, guide | In a whole cluster that has room in its lines, a writer of a busy key is refused long before its deadline. (Protocol: replicas that are overloaded still refuse at once.) |
| 66 | Every valid encoding of a request means the same. A malformed request fails alone, and applies nothing. | proto | Another verdict, or ALREADY_EXISTS, for another encoding; a verdict for a malformed request; an error for its neighbours in a batch. |
| 67 | By default, one wrong replica cannot confirm a write within one range. | runbook, protocol | COMMITTED for a payment that only the wrong balance covers. |
| 68 | While all replicas are up, one that is added does not vote with its source's wrong row. | protocol | Two voters with that row; a breach of 60 after replicas were added. |
| 69 | `backup start` and `backup now` give a time that can be exported at once, and whose cut has all that was answered before the command began. | backup | An earlier commit at or above that time; an export that fails; a command that does not end in a whole cluster. |
| 70 | An export has exactly the rows and versions that the transactions with lower timestamps leave, in key order. | backup | A missing, extra or wrong row; half of a transaction. |
| 71 | The feed has each transaction that wrote or was declined, once, whole and in the order of versions, also when it is resumed. Nothing comes below a time that it has resolved. | backup | A line that is missing, repeated or late; a verdict or value that this order does not give. |
| 72 | The archive has no gap after moves, the failure of a minority of disks, power cuts, or a time in which it could not be written. | backup, protocol | `backup verify` finds a problem, or more than one window. |
| 73 | The archive keeps up by itself. | backup | In a whole cluster, the feed has not passed a commit after a minute. |
| 74 | Each rider of a star, or of a bundle over many ranges, keeps its own verdict and version, and is applied in all its ranges or in none. The merchant goes on while its ranges have majorities. | protocol S1 to S3 | A breach of 1 to 6, 10, 19 to 24 or 54 to 56 among many payments of one merchant, while their coordinator, hub or spokes fail. |
| 75 | A write within one range that is answered on a forecast is as durable and as right as any. | protocol W4 | A breach of 1 to 6 or 67 among such writes that are sent to a replica. |
| 76 | A planned reboot needs no operator's word, also beside one dead node, in a cluster of five or more. | runbook | A range that then commits nothing for a minute. |
| 77 | A snapshot of a cleanly stopped folder, started after the folder itself has run, costs only that disk. | fault model, protocol R14 | A breach of 1 to 10, 12 or 45 after such a start. |
| 78 | A restored cluster, of any size, has exactly the rows and versions of the cut. Later versions are greater, whatever its clocks say. A restore that is interrupted can be resumed. | backup, protocol C7 | A row that differs from the model's; a version below the cut; a restore that fails. |
| 79 | After a restore, an id of the cut gets its recorded outcome or is refused as expired. A later id runs once. | backup | An id of the cut that runs; an outcome from after the cut; two runs; rows that the new runs do not explain. |
| 80 | `feed serve` gives what 71 promises, from any cursor and at any server. Each transaction is in one part, and a prefix has just its own keys. | feed, proto | A transaction that is missing, repeated, late or changed. |
| 81 | The autopilot relieves a node that is too busy, while all goes on committing. | autopilot | A breach of 1 to 9 or 16 during moves for load. (When it moves, and where to, is not judged.) |
| 82 | Lanes change no answer. | runbook | A breach of 1 to 9 on nodes whose turns fork. |
| 83 | For a week, balancing takes no range back to a node that it has left for load or by hand. | autopilot | Such a move, unless a node has twice its share of bytes. |
| 84 | A revoked name is cut off and refused by nodes, by the feed's server and after a restore. The roles `watch` and `feed` reach no row, and a consumer gets only its certificate's keys. | security, feed | Any such answer. |
| 85 | A range that is stuck for long leaves no gap, since its change logs are parked in the archive. | backup | A gap after a log has passed its limit. |
| 86 | `import --from-cluster` keeps rows and versions, and stores nothing if a row changes meanwhile. | backup | Another row, or an archive of a cluster that was being written. |
| 87 | `tessera trace` says truly where a request's time went. | tracing | A delay that is put down to the wrong stage or node. |
| 88 | Once `tessera purge` succeeds, the values that were deleted before it are in no file of any node. It changes no row. | runbook | Such a value in a data folder; a breach of 1 to 10 during a purge. |

## Further promises of the shorter manual

A reading of the manual at `7e31c68f` found these. Only the project's own tests try them, apart from what the last column says.

| # | promise | source | what proves it broken | tried independently |
|--:|---|---|---|---|
| 89 | `backup prune` deletes nothing that a time within `--keep` needs. | backup | Such a time that cannot be exported. | no |
| 90 | Transactions never wait for the archive, and no consumer slows a payment. | backup, guide | A trial of 10 that fails while the archive is away. | as part of 72 |
| 91 | `import FILE` takes an export's lines in any order, and an export can be resumed after any key. | backup | A row that differs. | no |
| 92 | Once `node remove --stolen` has ended, no member trusts that key. It gives up no disk that a range needs. | security, fault model | A member that serves the key; a range that has lost its majority. | no |
| 93 | A machine that is restored with its memory ends, if its hypervisor reports that. | fault model | A vote after the restore. | no |
| 94 | Nodes that meet across a fork of the map stop, and raise an alarm. | P6 | One that serves on. | no |
| 95 | A node can change its zone or its address, and all may move at once. | operations | A breach of 1 to 12 after the documented steps. | no |
| 96 | The Rust, Go, Java and asyncio clients keep 33 to 35, also behind a load balancer. | guide, P14 | As there. | Rust, through `tessera txn` |
| 97 | A wrong row that nothing uses is found within a week, and that of a hot key within minutes. | fault model, P12 | One that outlasts `--compare-all` or `--compare-hot`. | no |

The manual limits three earlier promises further. Promise 10 does not hold with three replicas when one machine loses power while another replica is absent, until an operator speaks; the checks count those words.
Promise 60 does not hold when no second replica can evaluate. Promise 76 needs the system range, or all fellow replicas.
