# Folders for the protocol, and a context in two parts

Status: current.

## The problem

`context` and `journal` imported four types from `member` and `replica`, which tied most of the crate into one circle. `Context` also mixed
what a node can have only once with what each of several protocol threads would need for itself. The worst case was `Link`: it held the
peer's session and the numbers of its letters, which must stay single, together with the outbox, to which every replica writes.

## What was done

- `format/`, `peers/`, `trust/` and `slots/` are new, and `admission` moved under `flow/`.
- The four imports are gone. `Session` and `Hearsay` moved to `peers` and `trust`, and the slots and their queues moved out of the executor.
  `Scanning` is plain data beside the reads. Blank records are kept as `Box<dyn Any>`, as the deferred drops already were.
- `Outboxes` is a type of its own. `NodeState` holds the boots, links, quotas and headroom.

`tessera-sim digest --seeds 0..40` gave `404fd605bc392733` before and after.

## Options that were set aside, by reasoning

- **`Deref` from the context to the node's part** would have changed fewer lines. But it borrows the whole context, so every call such as
  `context.slots.pin(&context.limits)` would have stopped compiling.
- **The map, the times and the limits in the node's part.** They have some 550 uses, and are cheap to copy. A thread can have its own.
- **An outbox that exists only while its link is open** would save one lookup for each message. It drops a dormant peer's messages at
  another moment, so the digest could not have shown that nothing else had changed. The lookup's cost was not measured.
- **A thread-local pool of blank records** is hidden state in a crate that has none.

## What it costs, and what is left

The fields of `Session` and `Hearsay`, and the slots' methods, are now visible to the whole crate. The rules of distrust are still
`impl Member` blocks in `member/`.

Replicas and the coordinator still write to `NodeState` in these places. Each must become a note that the member takes in after the threads have joined:
opening a link, asking for a probe, the budget of retries, the window for large messages, `votes_late`, `stranded`, `disturbed_at`,
`intake_limit_bytes` and the quotas. The journal's positions are also still in one type with its open batch and its ring.
