# The postmarks in one checkpoint brought on the next

Status: fixed.

**How it showed.** In a script by a second reader of [the postmarks](witness-that-only-listened.md). Once the lists for silent peers outweighed the room between two checkpoints, an idle node wrote one every 2.4 seconds for as long as those peers were away.
By their sizes that takes about 30 silent peers under `--small`, or 40 with a disk of 1 GiB.

**Cause.** The postmarks in a checkpoint counted towards the next.

**Fix.** The next checkpoint waits for twice what outages have added to the lists, as it does for records (`member/checkpoint.rs`).

**Cost.** The journal may be longer by 800 KB for each such peer.

**Test.** `the_postmarks_for_a_silent_peer_do_not_bring_on_one_checkpoint_after_another`, with the mutant `R14-postmark-checkpoints`.

**Another reader** found no fault in that. A start that goes on with an unfinished checkpoint forgets the allowance, which costs one early checkpoint. The allowance outlasts an outage until the next checkpoint,
and is not fitted to the disk, so by calculation hundreds of silent peers can let the journal take a large part of a disk of 1 GiB.
