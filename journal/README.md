# Journal

One note for each large choice: the problem, the options that were tried, and the wrong guesses.

- [Who gets in, and where that is checked](access.md)
- [What we took from Accord, and what we left](accord.md)
- [An exact audit that remembers no transfer](audit.md)
- [The autopilot: local eyes, one ledger](autopilot.md)
- [Splits and balancing that suit a ledger](ledgers.md)
- [The store's writes and the journal's syncs](background-writes.md)
- [A bad block costs only its own rows](bad-blocks.md)
- [Showing that the tests can fail](breaking-the-rules.md)
- [Bugs](bugs.md)
- [One range's trouble stays its own](bystanders.md)
- [When the client sends again](client-resends.md)
- [What gRPC and the load cost: messages, not requests](client-threads.md)
- [A beat for gRPC and for the load, and a client that encodes once](client-beat.md)
- [Commands watch, and the cluster acts](commands.md)
- [Compaction goes as fast as it must](compaction-pace.md)
- [Comparing replicas](comparing-replicas.md)
- [The config file](config-file.md)
- [Watching a cluster without loading it](console.md)
- [A copy replaces the rows in one step](copy.md)
- [Expiry follows time that was seen to pass](expiry.md)
- [One budget for a disk's background work](disk-budget.md)
- [The fault harness](fault-harness.md)
- [A node that keeps crashing must not replay more each time](crash-loops.md)
- [Forgetting without a leader, and catching up](floors.md)
- [Freeing is what stalls: files and memory](freeing.md)
- [Full disks](full-disks.md)
- [Where the longest waits came from](long-waits.md)
- [Copying half of a merge](half-copies.md)
- [Stopping without a client error](handover.md)
- [One checker for lists, registers, accounts, scans and outcomes](history-checker.md)
- [The journal is a row of self-describing pages](journal-format.md)
- [What one request may cost](large-requests.md)
- [Statements must not take payments down](statements.md)
- [A quiet range is in no hurry to forget](leisure.md)
- [Loads that memory can answer stay on the core thread](loads-at-a-glance.md)
- [A letter is read only under its sender's map](map-before-letters.md)
- [One thread for a node's letters and turns, and a second when it is needed](one-thread.md)
- [Operators' slips](operators-slips.md)
- [One id for a whole read-then-write, and errors that speak of the payment](one-id.md)
- [Not making overload worse](overload.md)
- [Links between nodes: receipts, and dropping the oldest](peer-links.md)
- [Placement: even loads against few replica sets](placement.md)
- [The shape of the Python client](python-client.md)
- [Two limits that left real processes: were their replacements as strict?](replaced-limits.md)
- [Repairing a short rollback, since it cannot be detected](recollection.md)
- [Telling whether a lost vote was for the fast path](marks.md)
- [A change is refused only by the newest map](refusals.md)
- [A node that comes back must not slow the others](returning.md)
- [One-core machines: packets cost more than transfers](separate-machines.md)
- [A rig for 600 nodes in virtual time](rig.md)
- [Setting a disk aside](setting-a-disk-aside.md)
- [Short turns, fewer letters, and who serves the sockets](short-turns.md)
- [What the simulator does to messages, and how we know that it can find bugs](simulator.md)
- [What a transfer costs the protocol](slots.md)
- [The data path, flat](flat.md)
- [A write buffer of our own in front of RocksDB](store-buffer.md)
- [Copies enter and leave the store as whole files](store-copies.md)
- [Tuning RocksDB for transfers](store-tuning.md)
- [Drains are written as table files](store-drains.md)
- [What the store writes: levels or tiers, and LZ4](store-bytes.md)
- [The store's writer and its cached loads](store-writer.md)
- [The streaming call](streaming-call.md)
- [Streams of notices in place of dependency lists](streams.md)
- [A thousand processes under `tessera dev`](thousand-processes.md)
- [Turns: how far apart, how large, and whose input first](turns.md)
- [Waking a thousand processes](waking-a-thousand.md)
- [What a caller can cost](what-callers-cost.md)
- [One rule for giving up a disk](giving-up-a-disk.md)
- [Old disks: recognise the copy, and halt when it is too late](old-disks.md)
- [Copies that never slow a writer](no-brake.md)
- [Tests that changed with the system: are they as strict?](changed-tests.md)
- [A replica made of parts](parts.md)
- [Crates, folders and words](layout.md)
- [Moves on capped disks, measured on separate machines](moves-on-capped-disks.md)
- [What copies cost while they had a brake](copies-with-a-brake.md)
- [What a transfer waits for while ranges move](copies-and-links.md)
