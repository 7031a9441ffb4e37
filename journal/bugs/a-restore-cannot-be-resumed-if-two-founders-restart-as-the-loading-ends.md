# A restore cannot be resumed if two founders restart as the loading ends

Status: fixed in part.

**Found by** an independent, model-run test of the promises.

**How it showed.** Two of three founders were killed between their last answer and the first map. The third took the map, no range ever had a majority, and each further `init` exited with 5. Nothing is lost.

**Cause.** The first map names each founder by a token that lives only in its process.

**Fix.** **This is still open,** and no fix was built. A token on the disk would let a folder that was copied before the founding take the first map again, and vote as if nothing had happened since. And the one member cannot tell founders that never had the map from members that have lost their folders, so the command must not empty it. The alarm now points to the steps in the manual.

**Test.** The script of this name, which is expected to fail.
