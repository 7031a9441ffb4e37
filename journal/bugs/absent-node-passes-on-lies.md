# A node that was away passed on what a removed node had told it

Status: fixed.

This is the part of [a larger bug](absent-node-trusts-a-removed-one.md) in which the other members live, and could be asked.

**How it showed.** n3 is away while n4 is removed under TLS, and then hears from whoever has the key of n4. Once n3 had the true map, n1 applied a write that it had never voted for, a move copied a false row,
or n2 stopped hearing n1, because n3 told it of a restart that never was.

**Cause.** Nothing recorded on whose word n3 believed a thing.

**Fix.** It still does not record that for each thing, but for the node as a whole (`member/hearsay.rs`). A peer that speaks of attempts, rows or restarts while n3 has read no quorum without it for a second is an *informant*,
until n3 reads such a quorum again. A member that knew of a removal could not be read before n3 had its seal. So if n3 gets a new seal first, and an informant is gone from the map, it may have been lied to.

- Each of its replicas goes into *quarantine* (`replica/quarantine.rs`). It stays unvouched, and has the others fence all that it knows of. Once they have forgotten that, it takes a copy from them. A made-up attempt
  is then below their floors, and its record is dropped.
- n3 takes back the restarts that it had from that informant alone. One that it had taken on, to pass to others, is dropped for good once an earlier life of that node has met this life of n3.
  No earlier life of n3 can then have vouched for it, which is the only reason to pass it on.

The informants and the quarantine are journaled, so a restart ends neither.

**Why it risks nothing without an intruder.** A replica in quarantine keeps its promises and its rows, and does only what any replica may: it is silent, raises a fence, and takes a copy that adds (R11).
It goes back to work when the other voters have been no quorum for 2 s, when a coordinator or a rebooted voter has [called for it](quarantine-ignores-a-need.md) for as long, when the copy does not fit or is too slow, or after 10 s without hope of one. A restart that is not refuted by then is passed on as before.
So no operator is needed. As a trial, the simulator's nodes were put into quarantine at random, in one round of gossip in 6 or 15, and 2,400 seeds passed.

**Fixes that would not do.** These were thought through, and not built.
- Giving up the disk, or dropping the rows first, would leave a range short of a majority if a second replica failed during a false alarm.
- Forgetting only the decisions that n4 gave would leave its accepts, which a recovery must honour, and its bodies, parts and blocks.
- Dropping a restart without asking would break R14 where n4 was its only witness.

**What failed.** A first form gave each change of the informants a sync of its own. That added syncs to every cluster, and failed two scripts that have nothing to do with removals. The fact now rides on batches that are written anyway.

**Cost.** An honest node that is removed and returns unaware can set off a false alarm in a member that is out of touch, or has just started. So can the first request in an idle second, if it comes through that node
within milliseconds of its removal. The member then copies all its ranges. Until a range has its copy, the member does not vote there, and it is not ready. A range that needs it waits for up to 2 s longer.
Each letter about a range costs a look at a quorum's links, which was not measured. The journal has three more kinds of fact, in folder format 6.

**Tests.** The three tests `a_node_that_was_away_passes_on_no_…` in `forks.rs`, and `quarantine.rs`, with the mutants `quarantine-…`. Only the simulator can make up such letters.

**What is left.** Five tests in `quarantine.rs` are expected to fail.
- If the replica that could deny a vote is dead, or the member that could deny a restart is silent, the lie is passed on. These are the cases that the larger bug proves to be beyond any rule.
- If another voter is rebooted during the quarantine, that ends it. The same proof applies: that voter's disk may be old, and have lost a true vote for the write, of which the replica in quarantine is then the only witness.
  `a_replica_in_quarantine_is_the_witness_for_an_old_disk` in `false_alarms.rs` is that history, and must keep the write. A voter that was only killed has a whole disk, and does not end the quarantine.
- A lie that is told within a second of the last contact goes unnoticed. In the test, n3 passes on its made-up decision, and n2 halts, since it has heard another.
- Members that were away together, and are a quorum of some range, take themselves to be in touch. In the test, n2 and n3 apply the made-up write, and n1 does not.

`lies.rs` and `forks.rs` have expected failures for these too.
- A quarantine that has been cut short does not begin again, and a false row is then read. That is so if another replica is dead, a coordinator misses one, or the copy does not fit.
- A quarantine does not hold back a halt, a fence or a timestamp far ahead, if the removed node gave one. A fence at the end of time stops its range for good.
  Each is a promise that n3 has made, or a loss that it has been told of. An honest n4 may have told a client that a write failed because of that fence, or have been the only witness of an old disk, and been removed afterwards.
  n3 sees the same in both histories, so it may not take them back. A limit on how far ahead a fence may be would let clocks decide.
- The removed node can say that it has seen more of n3's life than n3's disk has, and n3 then sets that disk aside. An honest n4 would say the same of an old disk, and n3 does not know of the removal yet.

**Three more rules that were built, and failed.** Each was run against the scripts of the quarantine.
- *Every teller is an informant until a quorum has been read after it.* That drops the lie that comes just after the last contact. But the removal of an honest node that has a request under way then costs a copy,
  so `a_removal_costs_no_copy_if_nobody_hears_the_node_while_out_of_touch` fails. Nor would it close the gap, since a letter that a quorum wrote before the removal can arrive after the lie.
- *Only a quorum of the system range keeps a node in touch.* The members that were away together still apply the made-up write. They are a majority and must serve, and an honest n4 could have sent the same.
  Six other scripts fail, since sound replicas seldom hear the system range and go into quarantine too.
- *A quarantine ends only when its range needs it.* That drops the false row if the copy fits later. But after a false alarm a sound replica then stays out for as long as its disk is short of room, and
  `a_replica_is_not_replaced_for_lack_of_room_for_a_copy_that_it_did_not_need` fails. Its range would keep new writes on two disks with no repair, which risks confirmed writes in a run with no intruder.

Three ways in which a quarantine ended for no good reason [have been mended](quarantine-ends-unneeded.md).
