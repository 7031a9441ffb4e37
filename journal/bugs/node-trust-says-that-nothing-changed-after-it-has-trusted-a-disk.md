# `node trust` said that nothing had changed after it had trusted a disk

Status: fixed.

**Found by** an independent, model-run test of the operator's commands.

**How it showed.** The connection broke after the node had the request. The command exited with 3, and the disk was trusted.

**Cause.** Nearly every failure of that call counted as an unreachable node. `range resume` shares the call. Commands of several steps, such as `backup start`, `backup prune`, `settings`, `import` and `node trust --rebooted`, also passed on the code of a later step after an earlier one had taken effect.

**Fix.** A harmless call goes first on the same connection. If that fails, the word has not left, and the code is 3. After it, only a node's own refusal counts, and anything else is 5. And once any step of a command has taken effect, `exit::overall` turns the codes 2, 3, 4 and 8 into 1.

**Test.** `lost_answers.rs` among the tests of the commands, and the script of this name.
