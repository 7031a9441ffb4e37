# Steps with Unicode's other line breaks overwrote a balance

Status: fixed.

**Found** by saving `put alice 100` and `add alice -30` with each character that Unicode counts as a line break. With a
vertical tab, a form feed, U+0085, U+2028 or U+2029, `tessera txn` exited with 0 and stored both lines as the balance. Word
processors write the first and the fourth for a soft break. The same happened when two files with byte order marks were
joined and the first lacked its last line feed.

**Cause.** The check for control characters spared those that are white space, and the last three are no control characters.

**Fix.** A file of steps may have none of them within a line, and the error gives the bytes to write if one is meant. Refusing
them in arguments too was our first try. But programs pass their data there, and a test promises that such spaces are kept.

**Test.** `neither_a_later_step_nor_a_comment_becomes_part_of_a_value`.
