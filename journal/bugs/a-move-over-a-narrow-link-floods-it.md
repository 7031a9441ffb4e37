# A move flooded a narrow link, and never ended

Status: fixed.

**Found by** an independent, model-run test of `9552655c`.

**How it showed.** A move of 20 MB over 12 Mbit/s began its copy again every few seconds, until it was turned back.

**Cause.** A copy's window began at 4 MiB and never fell below 1 MiB. The source's echoes waited behind that, so the receiver took it for down and left it. A receiver that got no piece for half a second also had the whole window sent again.

**Fix,** in `catch_up/window.rs`. A window begins at 32 KiB and doubles in each round trip. It halves while pieces take 250 ms longer than the quickest. Pieces that are only a little late still leave it 1 MiB, since busy nodes need that much. A receiver asks for pieces again only once a later probe has been echoed.

**Cost.** A copy takes about seven round trips to reach its widest window. The receiver still leaves each source once, after two seconds, because it cannot tell a narrow link from a slow source. In the script it so received 39 MB for 20.

**Tests.** `a_move_over_a_narrow_link_sends_its_range_about_once` plays 10 and 1 Mbit/s in the simulator. Without the fix it sent 48 MB for 12. `a-move-over-a-narrow-link-floods-it-and-never-succeeds.py` moved its range in 28 s.
