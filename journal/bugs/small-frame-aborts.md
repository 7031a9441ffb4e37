# One small frame aborted a node

Status: fixed.

**How it showed.** A frame of 454 bytes, holding a map whose list of removed names claimed 2^49 entries, aborted the node that decoded it. A removed node could send it to any
member that was starting, at every start (`testing/reproductions/intruders/one-small-frame-aborts-a-node-even-from-a-removed-one.py`).

**Cause.** The decoder of `imbl`'s `OrdMap` allocates for the length that the bytes claim. And a node that was reading its disk had no map yet, so it took everyone for a member.

**Fix.** The list is decoded as a `BTreeMap`, which has the same bytes, and `imbl` is built without `serde`, so that none of its types can be decoded again.
Under TLS, a node without a map drops frames undecoded, unless they come from [someone whom it has reason to trust](removed-node-takes-over.md). While it reads its disk at a start, that is nobody.
The connection stays open and gets its receipts, since the sender is most likely a member.

Every other allocation that goes by a decoded length was looked at. Those of `serde`'s own collections are capped, `postcard` tells a `SmallVec` no length beyond the bytes that are left, and
a frame's own length is charged to the budget for peers before it is given room.

**Tests.** `no_list_is_given_room_for_the_length_that_it_claims` in `map/src/flat.rs` aborts with the old decoder.
`without_a_map_only_seeds_and_former_fellows_have_their_frames_decoded` in `node/src/peers/tests.rs` has the second half.

**Fixes that failed.** Mending the decoder alone left a removed node free to send a starting member a frame of 1 GiB, which takes many times that when decoded.

**Cost.** None. What arrived during a replay was already thrown away.
