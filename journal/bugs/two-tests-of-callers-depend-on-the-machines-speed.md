# Two tests of callers depended on the machine's speed

Status: fixed.

Each failed once in a full run on a crowded machine. Neither log named the refusal or the attack, so the causes below are those that could be provoked, and may not be the only ones.

**`a_client_that_reads_gets_far_more_answers_than_the_node_could_hold`** got 37 answers of 50. Up to 30 busy loops on its one core did not fail it, and nor did pauses of its own node. Pauses of both peers for 600 ms failed it in two runs of three, one with 40 answers of 50. A node whose peers are silent for 200 ms rightly refuses requests for lack of a majority, and the test's bare client does not resend. The test is about memory, so its nodes now have `--quiet 2s`, as its neighbours' do. It demands all answers as before, and passed six runs of six under the same pauses. Peers that stand still for a whole second would still fail it.

**`the_memory_that_an_attack_takes_is_not_touched_by_the_threads_for_payments`** waited in vain for an attack to take its memory. A node closes a silent peer's connection after 3 s, so the peak depends on how fast it accepts them. 6,000 took 110 MiB on a free core, and 44 MiB beside 30 busy loops, where the test waited for 60. The test still demands the full amount unless other processes have kept a node from its core for a second. In that case the limit for the payments' thread shrinks to half of what the attack did take.
