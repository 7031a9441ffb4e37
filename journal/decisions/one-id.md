# One id for a whole read-then-write, and errors that speak of the payment

Status: current.

## The problem

`read_then_write` guarded its write on the versions that it had read. A guard that fails closes the id as GUARD_FAILED, so each
try took a fresh id, and the caller's was dropped. An outside check saved an id as the guide said: a balance of 100 became 69,
`outcome` said CANCELLED, and the resend left 39.

After a crash the caller has only the saved id. It must be able to ask for a final answer, and to make the call again. The second
call reads what the first one wrote, so it works out another transaction, or decides that there is nothing to pay.

## Options

These were weighed on paper. Only the last was built, and nothing here is a matter of speed.

- **Keep the id, and stop at the first conflict.** It is exact, but the caller must then save a new id for each try, which is the
  loop that the call is there to provide.
- **A marker key,** named after the id, which each try requires to be absent and writes. It needs nothing of the server. But markers
  never expire, scans show them, and `outcome` and the command line would have to know of them.
- **A chain of ids** derived from the saved one. `outcome` would walk the chain, and could not tell a conflict from the caller's own
  failed guard. Every client would repeat the walk.
- **Premises.** A new kind of guard, which tests a version as before, but leaves no outcome when it fails. A client's whole loop is
  then "on FAILED_PRECONDITION, read again and send with the same id", and `outcome` does not change at all.

## What premises needed

- The outcome row outranks a failed premise, even one in another range. Otherwise the resend of a try that committed would be told that
  it is stale, by its own write.
- All transactions with a premise have one digest, so that a later try replays an earlier one instead of being refused as a reuse. The
  price is that two different calls with one id are not noticed. A digest of the first key read would notice some, but a function that
  reads in a varying order would then be told ALREADY_EXISTS of a payment that it had made, which is worse.
- A try that writes no key still records its outcome, since "nothing to pay" must be final too.
- A stale answer speaks for one sending only. Versions never return, but absence does, so a late copy of an old try can still run. That is
  harmless, because its premises hold and only one try runs, but the client must carry its doubt from try to try.
- The caller's function may raise "too little money" just because the first call has paid. Looking at the id before the first read does
  not settle that, since the earlier sending may land in between. So the client closes the id after the exception, and passes the
  exception on only if the answer is CANCELLED.

The checker treats a stale try as a transaction that looked and wrote nothing, and the workload sends further tries under its id.

## Errors

An error used to speak of one call, and one sentence of the guide said so. But people ask whether the payment was made. The clients
already kept track of whether some sending may have run, so the change is one rule: a call about an id that the caller chose begins in
doubt. That covers `outcome`, `peek`, resends after a crash and expired ids. Only INVALID_ARGUMENT and ALREADY_EXISTS lift the doubt,
since they hold for every sending of a request. It costs one more question after a refusal. The benchmark, which names its rows after
ids that it has just made, avoids that with `unsent_id`.

## Naming the cluster

The cluster's id travels as gRPC metadata and not as a field. So it covers every call of both services, costs a stream nothing for each
request, and a generated client can add it in one interceptor. A stream checks again as it reads, because a node that sets its disk aside
keeps its connections. The refusal has a code of its own, NOT_FOUND, so that it leaves no payment in doubt.
