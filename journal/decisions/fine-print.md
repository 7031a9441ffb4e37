# Fine print belongs beside its code and its command

Status: current.

**Problem.** Since [the last cut](shorter-manual.md), the manual had grown from 34,000 words to 40,500, counted by `wc -w` over the README, the architecture and `docs/`. The aim was 30,000, with nothing current left only in the journal.
One page had all the protocol's rules in 6,900 words, and some rules ran to twenty lines of thresholds and rare cases.

| option | words saved | |
|---|--:|---|
| Move thresholds and rare cases to the comments of the modules that have them, and divide the rules into five pages | 2,200 | Done. About half of that text was already in those comments. |
| Move the finer behaviour of a command to its `--help`, and drop what the help already said | about 2,300 | Done. |
| Drop the alerts' meanings, which each alert's summary gives, and the words that only one feature uses | about 700 | Done. |
| Move the alerts' remedies into the rules | about 700 | Not done. The rules' tests would repeat each one, and an operator could no longer read them in one place. |
| Move pages to folders that the count leaves out | any | Not done, since no reader gains. |
| Drop limits of the promises, known issues and rare procedures | the rest | Not done. Each is a fact that some user needs, and has no other home. |

**So the aim is missed.** The manual has about 35,000 words, where that of release 0.9.0 had 34,000, and also covers seals, regions, lifetimes, snapshots, quotas and the recovery of lost ranges.
To get further, the product needs fewer special cases, most of all around old disks.
