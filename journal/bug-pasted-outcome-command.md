# The advised `tessera outcome` command called a paid payment cancelled

**How it showed.** When `tessera txn`, `put` or `delete` ends as unknown, it prints the command that tells the outcome. With a home key that had a byte shown as `\xNN`, a backslash or a `$`,
the pasted command said "cancelled", with exit code 6, of a payment that had committed. `testing/reproductions/answers/a-pasted-outcome-command-calls-a-paid-payment-cancelled.sh` shows it.

**The cause.** The shell changed the key. That made another id, which had no outcome, and which the command then closed.

**The fix.** An id is printed only in characters that no shell changes (`crates/tessera/src/data/id.rs`). If the key has any other, it is printed in hexadecimal, and the UUID as `hex:UUID`.
`tessera outcome` and `tessera txn --id` read both forms.

**A fix that was not enough.** Single quotes protect the key from one POSIX shell. Fish changes `\\` within them, csh a `!`, and `ssh HOST tessera outcome …` hands the key to a second shell without its quotes.

**The test** is `a_printed_id_is_the_same_after_a_shell_or_two` in `crates/tessera/tests/commands/data.rs`.

**The cost.** A person cannot read such a key in the advice. JSON output is as it was.
