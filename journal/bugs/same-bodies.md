# A restarted replica asked for the same bodies until its only peer burst

Status: fixed.

**How it showed.** A replica came back needing 200 MB of bodies from the one peer that had them. That peer grew to many times as much within seconds, and dropped nearly all that it sent
(`testing/reproductions/crashes/a-restart-asks-for-the-same-bodies-until-its-peer-bursts.py`).

**Cause.** The replica asks for up to 2,048 bodies whatever their size, and asks again every 20 to 125 ms. The peer copied a body for every request.

**Fix.** Bodies leave within the same [window](large-reads.md) as large results. A request that finds it closed gets no body, and is repeated anyway. The window opens when the asker has read what was sent,
so what it asks for after that is only what it still lacks.

**Test.** `bodies_that_a_restarted_replica_asks_for…` in `schedules/weight.rs`, with the mutant `weight-window`.

**Fixes that failed.** A bound of 8 MiB for each turn left the same bodies to be sent again in every turn, for as long as the first were on their way.
With a window of 1 MiB on `--small` nodes, `growth_stops_before_one_disk_is_full…` failed in half its runs, probably because a replica that is short of memory fetches most bodies, and lagged. They now have 8 MiB too.

**Cost.** A replica gets at most 8 MiB of bodies from a peer each time that it asks. In the reproduction, on three cores, the range commits again after about 7 s. The requests are still repeated, at 40 bytes each.
