# Balancing undid a move by hand after a merge, or after the range's next move

Status: fixed.

**Found by** an independent, model-run test of clients' records against the promises. An earlier check of the promises had found the second way, and the manual was then changed to promise less.

**How it showed.** Ranges that an operator had moved off a node were back on it within a minute.

**Cause.** A range remembered one move. A merge kept only the left range's, and any later move replaced it, even one that was turned back.

**Fix.** From cluster version 9 on, a range also keeps the latest move for load or by hand that concerns each member (`PastMoves`), and a merge keeps both ranges'. The manual has its first promise again. That is a new form of the map, and takes about ten bytes for each such move. Below version 9 there is room for one move, so a merge keeps the later of those that bind, and the range's next move still ends its protection.

**Test.** `precedents.rs` among the tests of placement, and the script of this name.
