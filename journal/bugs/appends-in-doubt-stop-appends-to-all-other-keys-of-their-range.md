# Appends in doubt stop appends to all other keys of their range

Status: fixed.

**Found by** an independent, model-run test of the fixes to memory.

**How it showed.** 64 MiB of appends are in doubt, because another range has no majority. The healthy range then refuses
appends to unrelated values of 4 KiB or more, until the other is back.

**Cause.** The account of appends that have yet to be written came with `55714b10`, and stuck shares never left it.

**Fix.** A share leaves the account once it is a second old at a moment when its node holds no attempt back. It then
waits for something other than the disk. Age alone would not do, since a slow disk would be given another 64 MiB every
second.

**Cost.** Other large appends can still be refused for the first second of an outage. When it ends, the node writes the
stuck appends on top of a full account, at the pace that `weight.rs` allows.

**Test.** The script of this name, and `appends_in_doubt_leave_room…` in `schedules/appends.rs`, with the mutant
`appends-stuck`.
