# A copy that was always behind when it was installed

Status: fixed.

**How it showed.** Seed 300042021 of `989b236` ended with "a member stays Draining". Its system range was written every 70 ms, the end of a copy took 100 ms to arrive,
the holders waited 20 ms for a straggler, and the backlog kept nothing. Each copy was installed, the newcomer was behind at once, and the move was turned back as too slow.
A voter in the same state took one copy after another for ever.

**Cause.** A copy ends with the floors of one moment, and is installed later. What the holders forgot in between could be had only from a backlog. All of a node's ranges share that,
and the store may drop any block of it. Without one the only way on was another copy, which had the same gap, however easily the taker could have kept up with the writers.

**Fix.** From the end of a copy on, its source keeps in memory each block that it spills and that the taker lacks, and answers requests for those blocks from there (`replica/catch_up/sequel.rs`).
It frees them when the taker has reached their floors, is no longer a holder, or has not needed the source for 10 s. If they come to more than a tail may hold, it drops them all, and the backlog is left as before.
They are the same blocks under the same ids, so nothing changes in what is forgotten, or when.

**What was not chosen.** The source could have put off forgetting instead. But its records count against the memory by which writers are admitted, and a closing generation may wait for its floors.

**Tests.** `a_drain_ends_although_its_copy_is_behind_when_it_is_installed`, `a_voter_catches_up_although_its_copy_is_behind_when_it_is_installed` and
`a_source_keeps_no_more_for_a_taker_than_a_tail_may_hold`, with the mutants `copy-sequel`, `copy-sequel-index` and `copy-sequel-bound`.

With only this change laid on `989b236`, the seed runs as before up to the copy that was first turned back, and then passes.

**What is left.** A taker still needs a backlog if its source restarts just then, or if over 64 MiB are forgotten before it has replayed them. Without one, a newcomer's move is turned back, and tried again later. In a script that kept this up, a later try ended.

**Cost.** The bound on a copy's memory at its source, 64 MiB, now holds for a while after the copy too, and the blocks count apart from a tail that is still on its way. No message or format changes.
