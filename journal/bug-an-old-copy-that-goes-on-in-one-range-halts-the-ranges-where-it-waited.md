# An old copy that went on in one range halted the ranges where it waited

**Found by** an independent, model-run test of the fix for starts that never voted. `9552655c` has it too.

**How it showed.** Among five nodes, one was started on an old copy of its folder, and then on the right one. The system range halted with a false alarm, and the right disk was set aside. No write was lost.

**Cause.** A start is idle or not as a whole. Once one of its ranges goes on, it counts as having voted in all.

**Fix.** **This is still open,** and no fix was tried.

**Test.** The script of this name, which is expected to fail.
