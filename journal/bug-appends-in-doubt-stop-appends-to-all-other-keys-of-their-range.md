# Appends in doubt stop appends to all other keys of their range

**Found by** an independent, model-run test of the fixes to memory.

**How it showed.** 64 MiB of appends are in doubt, because another range has no majority. The healthy range then refuses appends to unrelated values of 4 KiB or more, until the other is back. That takes over 64 unfinished attempts, which the script gets with `--quiet 500ms`.

**Cause.** `Appends::admit` has one account for the whole range, and stuck shares never leave it. That came with `55714b10`, which keeps appends from exhausting a node's memory. That bug was worse, so the change stays.

**Fix.** **This is still open,** and no fix was built.

**Test.** The script of this name, which is expected to fail.
