# An old disk took its witness for absent, because that had a new address

Status: fixed.

**Who found it.** The simulator, once crowding, quiet adds and new addresses could meet in one seed:
`SIM_CROWDED=1 tessera-sim trace 5100101572 --renumber --tallies --opted-out` at `f719f545`.

**How it showed.** With `strict-restarts` off, a machine rebooted on an old disk. The only other replica that had seen its
last vote had restarted at a new address, was up, and wrote to it all the time. The range went on without a confirmed
write, and a read was wrong.

**Was it promised?** That setting gives up the wait for an *absent* replica, and promise 8 lets an old disk lose writes
under it. But promise 7 has a restarted replica wait for every fellow that answers, and at its old address this witness
would have been heard. With the shipped settings, the disk waits for its witness however long that takes.

**Cause.** Two waits of one second ran side by side. A node leaves a peer's packets from a new address unread for a
second, in case they come from a copy. A restarted replica gives a silent peer a second. In the seed, the second wait ended
0.7 ms before the first of those packets was read.

**Fix.** A node notes when it turns such a packet away, and a restarted replica then gives that peer three seconds instead
of one. The wait is bounded, since a peer that keeps crashing at a new address is never listened to. No form changes, so
the fix works before `finalize`.

**What failed.** At first the seed was taken for a fault of the simulator, which then drew no new addresses beside such a
disk. That is undone. An unbounded wait is the mutant `R14-moved-for-ever`.

**Cost.** A start beside a peer that has just moved can take up to two seconds longer.

**What remains.** If the old disk and its witness both have addresses that the map lacks, neither can reach the other, so
the witness is absent. That is the limit in promise 8. With `strict-restarts` off, a seed therefore lets only one machine
be at such an address until the old disk has been judged. Without that rule, 1 of 3,000 seeds of
`--renumber --with ordeal,relapse --only crash,ordeal,relapse,partition` failed in this way, and with it none.

**Tests.** In `schedules/addresses.rs`, `an_old_disk_meets_a_witness_at_a_new_address_without_strict_restarts_too` loses the
write without the fix, and `a_peer_that_keeps_crashing_at_a_new_address_holds_up_no_start` guards the bound. An independent,
model-run test of the fix then spent money twice on real processes of the build before it, with the script of this name, and in none of about 100 variants after it.
