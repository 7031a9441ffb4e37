# Lost letters bred repeats of every recovery

Status: fixed.

It costs traffic and processor time while a network is bad. No answer was wrong.

**How it showed.** Seed 800019959 of `cd7b700` was still busy after three million steps. Five replicas could not decide about ten attempts, since the messages about those were being dropped,
and for a time two envelopes in five came out of order. The nodes then asked for over 100,000 promises a second. The campaign called it a hang, because the seed took over a minute.

**Cause.** A gap in a peer's letters breaks its stream, so the node asks for that stream anew. The peer took each new request to mean that a holder was back, and at once repeated all its recoveries to every replica that had not answered.
Those letters met the same network and made more gaps. Once each gap made more than one other, nothing but the length of a round trip limited the traffic.

**Fix.** A holder that has asked for the stream within the last `quiet` has not been away, so its request hastens nothing. The stream itself is given as promptly as before.
The seed then ends after 164,000 steps, though its schedule is no longer the same.

**Cost.** If a holder does return within `quiet` of its last request, the recoveries that waited for it go on at their usual pace, and not at once. No format or message changes.

**Test.** `lost_letters_do_not_breed_repeats_of_a_recovery` in `bystanders.rs`, with the mutant `bug-repeats-breed`. It counts about 1,600 requests in two seconds, and 4,800 without the fix.
So it shows the breeding, but at far less than the seed's rate. Two earlier scripts, which lost envelopes instead of delaying them, showed a factor of under two.
It was not staged on real processes, whose connections keep letters in order.
