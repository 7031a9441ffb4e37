# Folders that were all restored vouched for each other

Status: fixed in part.

**How it showed.** Two or three nodes were restored from copies of their files. Each logged that its folder might be old, heard from the others, and served without a payment that had been confirmed.
`testing/reproductions/old-disks/a-majority-of-old-folders-serves-without-a-word.py` plays it.

**Cause.** A recollection counted the answer of a replica that was itself a copy as that of a witness.

**Fix.** Each answer says how far its sender trusts its own disk. A suspect replica goes on only when answers that are not suspect meet every majority, or at an operator's word.

**Test.** `two_copies_do_not_vouch_for_each_other`, with the mutants `R14-doubt-told` and `R14-doubt-again`.

**Cost.** A cluster that is restored or moved by files needs `tessera node trust NAME` for its nodes. A majority that is set back in place and also rebooted [cannot be noticed](what-no-anchor-can-close.md).
