#!/usr/bin/env python3
"""Two accounts are named after people, "Yamada" and "Yamada Taro". The second name has an ideographic space (U+3000), as Japanese
names usually do. An operator lists the keys with `tessera scan`, and pastes the second into `tessera txn 'put KEY 50'`.

What must happen: keys and values are taken byte for byte, and code 0 means that the work was done (docs/promises.md, 14).

What happens: the command says "committed", and has overwritten the first account's balance with "Taro 50". The second is unchanged.
A no-break space does the same, and at either end of a value such spaces are dropped.

Cause: `word` in crates/tessera/src/data/step.rs splits and trims at all of Unicode's white space. The help asks only that a plain
space be written as an escape, and that escape would name another key.

CONTROL=1 has a hyphen in the name.
"""

from scene import CONTROL, Cluster, end

FIRST = "acct/Yamada"
SECOND = FIRST + ("-" if CONTROL else "\u3000") + "Taro"
cluster = Cluster()
cluster.tessera("put", FIRST, "900")
cluster.tessera("put", SECOND, "0")
pasted = cluster.tessera("scan", "--prefix", "acct/").split("\n")[1].split(" ")[0]
code = cluster.run("txn", f"put {pasted} 50").returncode
balances = [cluster.tessera("get", key).strip() for key in (FIRST, SECOND)]
is_right = balances == ["900", "0" if code else "50"]
end(int(not is_right), f"`txn` on {pasted!r} exits with {code}, and the balances are {balances}")
