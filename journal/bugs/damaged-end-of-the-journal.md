# A damaged end of the journal lost a write

Status: fixed.

**How it showed.** A node's journal had its last pages zeroed, its newest file cut short, or that file deleted. The node took this for a torn write, and voted beside an absent witness without what it had lost.
`testing/reproductions/old-disks/a-damaged-end-of-the-journal-loses-a-write.py` plays each.

**Cause.** A replay takes the newest whole group for the end, and nothing recorded how long the journal had been.

**Fix.** [The anchor](old-disk-spends-money-twice.md) records it. A journal that is short of its anchor is suspect, even with `strict-restarts` off, and after a reboot it is unproven. Either way it waits for its witnesses.

**Test.** `a_journal_that_is_short_of_its_anchor_waits_even_without_strict_restarts`, with the mutant `R14-anchor-short`. The cost is the anchor's.
