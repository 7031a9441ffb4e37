# A machine that was set back with its memory went unnoticed

**How it showed.** A virtual machine returned to a snapshot that included its memory, so the node carried on in the same boot. Its witness showed it for two seconds that its journal had come further. It took no notice, and
once the witness was away a read missed 20 acknowledged writes.

**Cause.** A chain of boots contained every position of its current boot.

**Fix.** A sighting of the current boot beyond what is synced counts as a rollback, and the disk is set aside. It costs one comparison for each letter.

**Test.** `a_machine_that_is_set_back_with_its_memory_is_found_out_by_a_witness_that_is_up`, with the mutant `R14-set-back`.

**What is left.** The witness must be heard before the journal has grown past what it saw. Beside an absent witness [nothing can show it](bug-what-no-anchor-can-close.md).
