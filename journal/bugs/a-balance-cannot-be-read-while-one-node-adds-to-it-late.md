# A balance cannot be read while one node adds to it late

Status: fixed.

**Found by** an independent, model-run test of known bugs and leads. `9552655c` has it too.

**How it showed.** Three nodes sent 150 quiet adds a second to a key, and one of them heard 100 ms late. No read of that
key was answered in 20 s.

**Cause.** An add counted as stuck once another that was 20 ms younger had passed it. Reads behind it were then refused
or withdrawn, and one of the late node's adds was always that late.

**Fix.** A key's queue remembers for about a second how late the adds were that have gone through it. An add is stuck
only if it is three times as late as those, and a read is not withdrawn before then either. That needs no guess at why
they are late. Where adds are prompt, one in doubt is found after 20 ms as before. In one run of the script, all 146
reads were answered, within 0.24 s.

**Cost.** While some of a key's adds are steadily late, each read of it makes the adds behind it about as late.

**Test.** The script of this name, and `a_balance_is_read_although…` in `schedules/tallies/withdrawal.rs`, with the
mutants `Q6-late-is-stuck` and `Q6-no-patience-with-late-adds`.
