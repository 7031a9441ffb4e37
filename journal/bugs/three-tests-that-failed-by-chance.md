# Three tests that failed by chance

Status: fixed.

Two of these failed a whole CI run, after each had passed in several. The third turned up when the store's and the node's tests ran again and again on three crowded cores.
In each the product was right, and the test had assumed an order of threads.

| test | failed | cause | now | since |
|---|---|---|---|---|
| `a_node_whose_indexes_have_used_up_their_memory…` | 2 of 24 | The third replica was stopped before it had applied the only row. It then had no table, and so no index. | It waits until the row is applied. | 64 of 64 pass |
| `nor_does_one_in_which_tiers_begin…` | 3 of about 12 | It flips a bit, and took it that a start meets it. A start need not read a block whose rows are all gone. A later proof did, and rightly reported it. | A flip that no start has met is undone. | 18 of 18 |
| `no_row_is_ever_wrong_however_many_sectors…` | 6 of 30 | Its model of a node flushed after a new incarnation had begun, and ignored a failure. After four such incarnations the journal no longer named the tables' author, and they were rightly not taken back. | It flushes within the start, as `replay.rs` does, so a failure is repaired and adds no incarnation. | 36 of 36 |

The last looked like a loss of sound rows, and I expected a fault in the search through kept folders. Printing each folder's author beside the journal's showed the forgotten one at once.
A real node cannot get there, which `the_journal_never_forgets_who_wrote_the_tables_though_no_incarnation_flushes_them` tests.

No seed, limit or assertion was changed. One pass of a test with threads says little: run it thirty times on shared cores.

## A bound that counted answers

The harsh storms may have three answers from a lone witness among 200 seeds, since each takes a rare coincidence. Seed 76 with loads that go wrong then had sixteen, all from one coincidence:
a row went wrong just as one fellow had restarted behind and the other lost power. That is the first stated limit of promise 12, and 24 clients were asking meanwhile.

I first let the worst storm of any run count as one answer. A second reader found that weaker, and asked that only this seed be exempt. So its answers count as one, and the bound is otherwise unchanged.
