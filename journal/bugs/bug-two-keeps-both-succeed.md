# Two keeps of different replicas both succeed

Status: fixed.

**Found by** an independent, model-run test of the witnesses.

**How it showed.** Two replicas of a halted range did not hear each other. `tessera range resume --keep` named first one and then the other, and
succeeded twice. Each outvoted the other, the range stayed halted, and the payee's range believed the wrong one.

**Cause.** A keep was a word to one node, and nothing ordered two of them.

**Fix.** The command first asks the other replicas to make way, and needs a majority with the one that it keeps. For a minute, or until its disputes are
settled, such a replica refuses to be kept or to make way for a third. After that the kept replica objects by itself, since it has
the other on its disk as outvoted. A keep that is refused is called off.

**Failed first.** The promise ended only when a dispute was settled. A replica that is kept by force over its seals has no dispute, so when the right replica then returned
and halted the range, it could not be kept for a minute. An older reproduction showed that. A new halt now ends the promise too.

**Not taken.** An entry in the map would need a new form, and the system range may be the one that has halted. Having the loser concede first would settle the dispute
for a winner that may yet refuse.

**Cost and limits.** Without a majority a keep now needs `--force`. The promise is held in memory, so a second keep can get through if the kept replica cannot
be reached, and the other has restarted or a minute has passed, and the third answers but has not settled the dispute. Commands and nodes of release 0.10.0 take no part.

**Tests.** `a_replica_that_has_made_way_for_a_keep_is_not_kept`, `no_replica_is_kept_unless_a_majority_can_say_that_no_other_was`, and the mutant `W13-two-keeps`.
