# A log waited for parked files that nobody needed

Status: fixed.

An independent, model-run test of the core found it, with `a-power-cut-just-after-unparking-stops-the-backup.py` and `a-node-whose-parked-files-were-pruned-ships-nothing.py`.
Nodes shipped nothing for over twelve minutes, and then raised a false alarm of lost writes. The archive was whole.

**Cause.** Parked files are rightly deleted once their writes are shipped. A node that was away, or whose power cut brought the segments' heads back, did not know that.
[The fix for a passing 404](a-passing-404-makes-nodes-delete-their-parked-writes.md) then made it wait five minutes for each file.

**Fix.** A node that cannot read its log asks the archive which of those times it still wants, and takes the rest for shipped. That serves a damaged segment too.
Parked files that are really lost share one wait. A segment's heads are deleted before its bodies, so that a kill between the two leaves none that passes for parked.

**Not taken.** A sync of the folder before unparking would mend only the power cut.

**Cost.** While its log fails, a node spends up to a tenth of its time on reading the archive's indexes.

**Tests.** The two scripts, `gaps::an_archive_wants_no_pruned_time_that_its_bases_do_without` and `many_parked_files_are_given_up_after_one_wait`.
