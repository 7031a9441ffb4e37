# A burst of appends over 32 ranges locks its keys for a minute

**Found by** an independent, model-run test of the fixes to memory.

**How it showed.** The burst that `55714b10` mended for four ranges is spread over 32. About 1,200 of 1,500 appends end as unknown, and all 64 keys are unreadable a minute later. The nodes are short of CPU, so that time depends on the machine.

**Cause.** The bounds in `flow/admission/appends.rs` hold for each range, and there is none for the node.

**Fix.** **This is still open,** and no fix was built.

**Test.** The script of this name, which is expected to fail.
