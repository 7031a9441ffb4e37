# A Rust function that panicked early, or a Java one that threw an `Error`, hid its payment

Status: fixed.

**Found by** an independent, model-run test of the clients against every promise.

**How it showed.** A capture had committed under a saved id. Its repeat ended in the function's own failure, where it should have been a replay, and a fresh id was left open. No call said that nothing was applied.

**Cause.** The [earlier fix](a-go-or-rust-function-that-panics-hides-the-payment-that-it-has-made.md) caught only a panic of Rust's future, and not one of the closure that makes it. Java caught only `Exception` and `AssertionError`.

**Fix.** Rust calls the closure inside the catch, and Java catches every `Throwable`.

**Cost.** Even an `OutOfMemoryError` now waits for the client to settle the id before it goes on.

**Test.** The script of this name, which CI plays.
