# An old disk let money be spent twice

Status: fixed.

**How it showed.** Alice spent her 100 on n1 and n2 while n3 was down. Then n2's disk returned to a snapshot, or its files were overwritten with `cp -a`. With n1 paused, n2 and n3 said that
she had 100, and let her spend it again. `testing/reproductions/old-disks/a-restored-snapshot-lets-money-be-spent-twice.py` plays it.

**Cause.** A starting replica gave up on an absent voter after a second, unless it knew that its folder was a copy. Nothing on a disk can show that the disk has been set back.

**Fix.** A replica goes on without an absent voter only if its disk is proved whole, or sound peers cover every quorum that it was in. The proof is the *anchor*: the node's boot and synced position, in 64 bytes of tmpfs,
written before the protocol hears of each sync. `docs/protocol.md` has the rule under R14. The obvious version is wrong in eleven ways, and each has a script in `anchors.rs` or `old_disks.rs` and a mutant.

| what it needs | why | mutant |
|---|---|---|
| the *last* boot must be the anchor's | a disk that has run elsewhere since may have been set back there | `R14-anchor-elsewhere`, `R14-anchor-short` |
| the doubt is journaled, and outlasts starts | an unproven life writes anchors too, and a kill would launder it | `R14-copied` |
| a whole start first adds its boot's id to the anchor | a kill between the boot's sync and the anchor would make a sound node wait | `R14-anchor-next` |
| the doubt belongs to each replica | an old disk does not know all its ranges | `R14-doubt-late` |
| a disk that is known to be old waits, and is not set aside | if all are old, that would empty the cluster | `R14-doubt-aside` |
| answers carry the sender's doubt, and a doubter is asked again | old disks must not vouch for each other | `R14-doubt-told`, `R14-doubt-again` |
| the safe setting is the default | a snapshot brings its own settings back | `R14-default`, `R14-strict` |
| a disk that the doubted one knew as lost is not waited for, and its votes are discounted | a reboot during a refill would wait for ever | the three `R14-given-up` |
| two of the other three do in a set of four | every change between three and five replicas passes through one | `R14-four` |
| letters say where a replica waits | attempts would stay in doubt, and hold keys in healthy ranges | see [that bug](stranded-ranges.md) |
| a reboot and a suspect disk have different words | whoever trusts fifty nodes after a power cut would trust the restored one too | `R14-word` |

**Tests.** `with_the_default_settings_a_snapshot_waits_for_its_witness`, and on real processes `only_a_reboot_beside_a_dead_replica_needs_an_operators_word`. Seeds no longer spare an old disk anything, and the new fault
`bereavement` has an old disk and a lost one at once. With `--only bereavement,absence,delay,stall,move`, seeds caught each of the three `R14-given-up` mutants within 4,000, and 20,000 passed without them.

**What failed.** A first form waited for ever for a disk that had been given up, kept writing to an anchor that had been deleted, and needed a word for each node after a power cut. Three reproductions guard against those.
An operator's word was also kept only in memory until the replica had a majority, so a kill made it needed again. It is now journaled (`R14-word-kept`).

**The price.** With three replicas, a range waits if one machine reboots while another replica is absent, until that one returns or an operator says `tessera node trust --rebooted`. Promise 7 has all the cases, and
[another note](what-no-anchor-can-close.md) shows that no design avoids both this and the lost write. A whole cluster that is restored or moved by files needs a word for each node.

**Other costs.** The core thread makes one `pwrite` to tmpfs for each sync, which takes under 3 µs, and 0.7 µs when it is warm. At 2,000 syncs a second that is half a percent of a core. The data folder's format is now 5, and the peers' protocol 6, so all nodes must be stopped together and
folders of earlier formats are refused.
