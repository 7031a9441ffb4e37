# Commands watch, and the cluster acts

Status: current.

**Problem.** Moves and drains take minutes, the node that a command talks to may die meanwhile, and the
commonest complaint about other stores' drains is that they stall without saying why.

**Who drives.** A command could drive each step, as a script would. Then closing a terminal leaves a
range half moved. Instead it writes one change to the map and watches. It long-polls one node for a newer
map and moves to a random other whenever that node has no news, since a node that is cut off from its
peers answers promptly and wrongly suggests that nothing is happening. The one exception is `range merge`,
which makes the moves that bring two ranges together; interrupted, it leaves two whole ranges.

**A lost answer.** Sending a change again is harmless for most, but a second merge takes a second
neighbour. So no change is sent twice: the command looks for its effect in the map for ten seconds, and
otherwise exits with the code that means "unknown".

**What `Status` carries.** A protobuf twin of the map would repeat every field, and the command would
still need the real `Map` for `--dry-run` and for checking a merge's moves before it makes the first. So
`Status` carries the map in the nodes' own encoding, and other programs get the small, typed `Routing`.

**Who gathers progress.** The command asks the holders itself, for 750 ms at most. If the node asked did
the gathering, nodes would need a second kind of connection to each other, and a frozen holder would slow
a call that tools poll. `status --json` asks nobody else.

**`node add`.** Starting the process from `node add` leaves it outside `tessera dev`, which could then
stop it only by a process id that may have been reused. A control socket in the folder fails when the
path is longer than 108 bytes. So `node add` makes the node's folder, which also settles a race for the
name, and `tessera dev` notices it.
