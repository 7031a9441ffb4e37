# Loading the mirror again deadlocked with its readers

Status: fixed.

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** With a report and a dashboard reading `tessera_rows`, four of four loads ended with "deadlock detected".

**Cause.** Each load altered the table and then replaced the view, while a reader locks those two in the other order.

**Fix.** A load creates them only if they are missing, so it takes no lock that a reader waits for. That costs nothing.

**Test.** `test_neither_a_follower_nor_a_second_load_alters_a_table_that_is_in_use` in `test_mirror.py`, and the script of this name in `testing/reproductions/clients`.
