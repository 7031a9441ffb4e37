# An old disk took its witness for absent, because that was still in an old dial

Status: fixed.

**Who found it.** An independent, model-run test of [the fix for a witness at a new address](a-witness-at-a-new-address-is-taken-for-absent.md),
on real processes. `9552655c` has the bug too.

**How it showed.** With `strict-restarts` off, two machines of three were off for some seconds, and booted together, one on an
older snapshot. The third was up throughout, and alone knew of a confirmed payment. The two went on without it, the money was
spent again, and the ranges halted. Promise 7 has a restarted replica wait for every fellow that answers. With the shipped
settings, the disk waits for its witness however long that takes.

**Cause.** A node answers on a connection that it dials itself. A machine that is off refuses nothing, so the witness was in
a dial from before the boot. Linux before 6.5 repeats a SYN after 1 s and 3 s, and a dial is given up after 3 s, so the witness
could be mute for 2.2 s, or for 1.2 s on a later Linux. A restarted replica gives a silent peer one second.

**Fix.** While a dial is unanswered, a short one begins beside it every 200 ms, and the first to connect is used. The longest
pause between two dials is now 400 ms. The first dial keeps its three seconds and alone can fail, so a slow path or name server
works as before. No form and no rule of the protocol changes, but it is the witness that needs the new build.

**Not chosen.** Giving up a dial when the peer calls would not help a witness that has moved, since nobody calls it. A patience
of over 3.2 s would slow restarts beside a dead node with the shipped settings too.

**Cost.** A node with something to say to a machine that is off sends it about five SYNs a second in place of one, looks
its name up as often, and holds a second socket. A peer that refuses was already dialled at that rate. A dial that connects
within 200 ms costs nothing more. Two dials can connect at once, and the peer then sees one closed unused.

**What remains.** With the setting off, a witness that cannot answer within a second is still absent, as when it is paused,
or its round trip or name server takes so long that no short dial succeeds. That is the limit in promise 8.

**Tests.** The script `old-disks/a-witness-in-an-old-dial-is-taken-for-absent.py` showed the bug in 4 runs of 4 without the fix,
and in none with it, nor at 16 other lengths of the outage. In `crates/node/src/peers/tests.rs`,
`a_peer_whose_machine_boots_during_a_dial_is_reached_at_once` fails without the short dials, and
`the_first_dial_ends_as_it_would_alone` guards slow paths and the number of dials. The simulator has no TCP, and cannot show this.
