# Cutting the manual to a third

Status: current.

**The problem.** The documents had grown to 85,000 words, since every fix added a sentence about its own corner. A
newcomer met those corners before the normal path, in words that could not be looked up. The wait after a reboot was
explained on several pages. Errors had crept in unseen: one alert advised `tessera stuck`, which is no command, and the list
of roles for an outside authority lacked `watch`.

**What we did.** Each page was written anew for one reader, with the normal path first. Promises 1 to 13 and all rules
kept their numbers. We did not squeeze the old sentences, since that is how they had become hard to read. We did not
delete the corners either, since they are the only record of why some code exists. They moved here:

- [the protocol's rarer cases and timers](protocol-in-detail.md);
- [the exact limits of the promises](limits-in-detail.md), and
  [the list that independent checks go by](../measurements/promise-list.md);
- [thresholds and figures for operators](operating-in-detail.md);
- [the long test runs](../measurements/long-test-runs.md), and [which test caught each mutant](../measurements/mutants-caught.md).

**What it costs.** Those notes describe one build, and will drift from the code. The two lists of promises could not
become one, because tests cite the numbers of the first and the independent checks those of the second. Backup and
Kubernetes kept pages of their own, since a reader comes for just one of them.

## The journal's words

Earlier notes keep the words of their time.

| in the journal | in the code and the manual |
|---|---|
| letter; mail, post | packet; inbound, outbound |
| postmark; trail | packet stamp; acknowledgements |
| life, boot | incarnation |
| sighting; arrival | last seen; unproven start |
| hearsay, rumour; informant | unconfirmed report; reporter |
| reprieve; heir | right to rejoin; replacement |
| set-back; setback | rollback; aborted move |
| newcomer; taker | learner; receiver |
| chase; haste | retry; urgency |
| marks; the store's mark | timestamp cache; applied position |
| the map's seal | removal secret |
| an operator's word | `tessera node trust` |
| the runbook | [operations](../../docs/operations.md) and [troubleshooting](../../docs/troubleshooting.md) |
