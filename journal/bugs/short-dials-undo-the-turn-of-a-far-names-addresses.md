# Short dials undo the turn of a far name's addresses

Status: open.

**This bug is open.** It costs availability only. [An earlier fix](a-witness-in-an-old-dial-is-taken-for-absent.md) brought it, and stays, because the bug before it lost a payment.

**Found by** an independent, model-run test of that fix.

**How it shows.** A `join` name has two IP addresses, 230 ms away, and the first one's node is frozen. A new node had not joined after 45 s, in two runs of two. The build before joined in 5 s, and this one does at 150 ms.

**Cause, by reading.** Each dial of a name begins with the next of its addresses. The short dial at 200 ms takes a turn too and is then dropped, so every long dial begins with the frozen address.

**Fix.** None was built. Short dials could leave the turn alone, but they would then never try a name's other addresses.

**Test.** The script of this name is expected to fail.
