# `node remove --stolen` gave up the last copy of unshipped writes

Status: fixed.

**Found by** a model's reading of the checks before a removal.

**How it showed.** The archive is away, and the three holders of a range are drained and stopped. A plain `node remove` refuses. With `--stolen` it removes one, gives up the other two, and says nothing of the gap that the archive then has.

**Cause.** `--stolen` made no check, and ignored `--force`. `check --replace` made none either. And one node of release 0.8.0 turned the refusal for any silent node into a warning.

**Fix.** All of them now ask whether the archive and the other nodes have every write between them. The stolen node is not asked. With `--force`, `--stolen` skips the check, which otherwise takes up to eight seconds if writes are missing, and up to 40 if the archive hangs.

A node of release 0.8.0 cannot tell what its log has, so beside one, all writes up to the present must be found in the archive or on newer nodes. Only if no newer node answers is there nobody to read the archive, and the command still warns.

**Test.** `a_stolen_node_takes_the_last_copy_of_no_write_with_it_unless_that_is_forced`.
