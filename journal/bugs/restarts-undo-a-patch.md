# Restarts kept a patch from ending, and a small hole from being mended

Status: fixed.

**How it showed.** In one script a replica is dead, the other two have each lost rows, and the source of a patch is killed whenever it has given a part of it. In another a replica has lost two rows, and restarts ten times as often as it can copy its range.

**Cause.** Only a whole copy had [bookmarks](source-keeps-restarting.md). And a replica with a small hole asked for its whole range, which each of its restarts began anew.

**Fix.** A patch or a half of a merge has bookmarks too, and its source checks them as it does those of a whole copy. Its rows may be stale, and a copy can replace those without any change of the floors. So a bookmark also names
the frontier of its rows. The source goes on only if its rows still include that, and if that includes all for which it has no effect: what it has forgotten, or all its stale rows. The end of the patch is judged as before.

While another holder is silent, a replica with at most 16 holes also asks for patches first, until three copies have broken off. They are short, and no restart undoes one that is installed. It guesses that the source has all rows. A source that has not
refuses, or says so at the patch's end, which is judged as that of any other patch. While all holders answer, a whole copy is still the usual repair.

**Tests.** In `bookmarks.rs`, `a_patch_ends_though_its_only_source_keeps_restarting` and `a_small_hole_is_mended_though_its_replica_keeps_restarting` fail without the fixes. Two more scripts install a stale row if a patch goes on without
the writes since, or from a bookmark that is outdated. The mutants are `R11-bookmark-no-patch`, `R11-bookmark-patch-unchecked` and `R11-no-shortcut`.

**A second reading** found no stale row, and added `resumed_parts.rs`. There a half and a patch of stale rows each go on from a dozen bookmarks, and neither ends without them. Three more scripts each install a stale row if one check is taken out:

- The source of a half takes the other half, and applies a write behind the bookmark (`R11-bookmark-half-unchecked`).
- A copy replaces the stale rows of a source, and no floor moves. Only the frontier in the bookmark shows that (`R11-bookmark-stale-rows`). The script forges the source's offer, since the taker would not ask for such a patch.
- A patch is asked for on a guess, from a source that lacks a write to it (`R11-shortcut-unchecked`).

No script needs the other comparison, that the source's rows still include those of the bookmark. It can only refuse. A taker whose guess is refused asks for the whole range next, and guesses again only once a copy has broken off.
So a source that has just started, and is not vouched for yet, can make a small hole wait for a whole copy, as it did before.

At `c8b5604`, 3,600 new storms of each kind of `Prey` gave no wrong answer, and none of those of `SpareRows` or `Gaps` stuck. That is too few to show that [the storms that stick](source-keeps-restarting.md#what-is-left) are cured. Nor did any of 4,800 fail in a build with small chunks and bookmarks in every copy.
They went on from 1,637 bookmarks of whole copies and 77 of patches, but from none of a half or of stale rows, which only the scripts cover.

**Cost.** The peers' protocol is now version 8, since a bookmark has one more field. While a holder is silent, a repair may take up to 16 installs in place of one, and no longer replaces the rows outside the holes.
