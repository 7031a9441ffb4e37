# A node at a new address never wrote to a disk that had come back

Status: fixed.

**Who found it.** The simulator, in 2 of about 2,000 seeds that were aimed at returning disks and failed reads:
6100001342 and 6100002235 with `--suite spare-rows-lost --only homecoming,bad-block,wipe,tiny-limits --with homecoming,tiny-limits`.

**How it showed.** In a cluster of three, one node died while another was being refilled. That one was started on its
former disk, which R18 allows. The third then restarted at a new address. A majority was up, but every range refused
requests for good. Nothing was lost.

**Cause.** Nobody writes to a lost member first, and this one knew no address of the node that had moved. That node asked
it for addresses and was answered, but passed the answer over because its map had the sender as lost. The manual's way
out is to correct `join` on the returned node and restart it, which no alarm names.

**Fix.** A node writes to a lost member that has just answered it, if that member still has its right to rejoin. R14 judges
the disk as it would have if the member had written first. No form changes, and nothing is slower.

**What failed.** At first a lost member did so too. Two lost disks then met, against
`two_lost_disks_that_return_after_a_power_cut_wait_for_each_other_beside_a_dead_replica`. Whether they could safely do so
was not examined, so only a member that is present writes.

**Test.** `a_node_at_a_new_address_makes_a_majority_with_a_disk_that_was_given_up` in `schedules/addresses.rs`, with the
mutant `R18-lost-answerer`. Both seeds fail with that mutant, and pass without. The script of this name, from an independent, model-run test of the fix, shows the bug on real processes without it, and passed four runs of four with it.
