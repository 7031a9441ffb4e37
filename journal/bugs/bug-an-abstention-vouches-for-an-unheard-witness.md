# An abstention vouches for a witness that its sender does not hear

Status: fixed in part.

**Found by** an independent, model-run test of the cure for [a lone witness](bug-a-lone-witness-is-believed-against-its-seal.md).

**How it showed.** n1 had too high a balance, under a seal that did not match, and n3 was taking a copy. The link between those two was
cut, and n2 was cut off from the payee's range. An overdraft was confirmed, the payee was credited, and the payer was never debited (2 of 2).
With the link between n1 and n3 left whole, the payment waited and no money was made.

**Cause.** A replica abstains once the fellows that *it* hears have proved the rows, and a listener believes the one witness that *it* hears.
Those need not be the same. n2 proved its rows to n3, and the payee's range took that as leave to believe n1.

**Fix.** An abstention names the voters that its sender does not hear. If only those have spoken, it counts as the absence of its sender.
One speaker outside the list is enough, since all speakers must agree. Otherwise the word of a replica that has since died would stop a sound range.

**Options without a new form,** which were only reasoned through. To wait for the proofs of all voters stops every range that has a dead node
beside a copy. The witness cannot prove unasked, since it would have to do so whenever one fellow is dead. The listener holds no replica of
that range, and so cannot ask for a proof.

**Cost.** Two new messages in version 11. A sound range with a copy and both of those cuts now waits until one heals.

**What is left.** The bug stays until an upgrade is final. By reading, two narrower cases stay in version 11 too: a ruling that a replica has
taken from a fellow that it has since ceased to hear, and a witness that answers the question with "not current", as the leaver of a move does.

**Tests.** `an_abstention_vouches_for_no_witness_that_its_sender_does_not_hear`, with the mutant `W7-unheard-witness`. Its twin at version 10 is an expected failure.
