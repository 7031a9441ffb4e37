# A staged table or a kept folder of another history was taken in

Status: fixed.

**How it showed.** In tests that made them by hand. A store installed a staged table of [another history](parts-that-fit.md), and took rows back from that history's folder of given-up tables.

**Cause.** Nothing compared a staged table with the hash that its seal has of it. And a folder of given-up tables from the other history brought its own `journal-hashes`, with which it agreed.

**Fix.** A replay reads each table of a copy that it is about to install. It discards the copy if a table is sound in every block and row, and has other rows than were sealed. A damaged table is left to the install, as before.
And a start leaves the journal's hashes in the store's own folder `journal-hashes` too, under the name of the given-up folder. The tables must agree with both files.

**Tests.** `a_single_table_from_another_history_is_not_installed_although_it_has_the_same_name` and `a_kept_folder_from_another_history_is_not_taken_back_although_it_has_the_same_name` were expected to fail, and now pass.

**Cost.** A replay reads the copies that it installs again, which was not measured. The new folder changes no format: a store without it gets it at its next start, if it needs it.

**A second reading** found that a folder's name can come back before any start has dropped the hashes that the store had under it, if the earlier folder was deleted for its room. The new folder was then judged by hashes
that say nothing of it, and the other history's passed again. A repair now deletes that file before it uses the name. `given_up_tables_are_not_judged_by_the_hashes_of_an_earlier_folder_with_their_name` fails without that.
The store has one such file for each folder, and each start deletes those whose folder is gone, so they do not pile up.

It also showed that the other history's folder of originals, which the mending of a bad block leaves, was taken back. Such a folder now gets the same two files of hashes, at the cost of writing them once.
`a_folder_of_originals_from_another_history_is_not_taken_back` fails without that.

**What is left.** [Single tables elsewhere](parts-that-fit.md#what-is-left) still pass.
