# The advised `tessera outcome` command called a paid payment cancelled

Status: fixed.

**How it showed.** When `tessera txn`, `put` or `delete` ends as unknown, it prints the command that tells the outcome. With a home key that had a byte shown as `\xNN`, a backslash or a `$`,
the pasted command said "cancelled", with exit code 6, of a payment that had committed. `testing/reproductions/answers/a-pasted-outcome-command-calls-a-paid-payment-cancelled.sh` shows it.

**The cause.** The shell changed the key. That made another id, which had no outcome, and which the command then closed.

**The fix.** An id is printed only in characters that no shell changes (`RequestId::words` in the Rust client, and `RequestId.__str__` in the Python one). If the key has any other, it is printed in hexadecimal, and the UUID as `hex:UUID`.
`tessera outcome` and `tessera txn --id` read both forms.

**A fix that was not enough.** Single quotes protect the key from one POSIX shell. Fish changes `\\` within them, csh a `!`, and `ssh HOST tessera outcome …` hands the key to a second shell without its quotes.

Nor was it enough to mend the command line. Both clients name the id in the text of `Unknown`, from where it goes to an application's log and is pasted in just the same way.
The Python client's text was wrong even within quotes: it showed a backslash in a key as it is, which the command reads as an escape.

**The tests** are `a_printed_id_is_the_same_after_a_shell_or_two` and `an_id_that_is_pasted_from_a_log_is_the_same` in `crates/tessera/tests/commands/data.rs`.
The second has a twin in `testing/acceptance/test_python_client.py`.

**The cost.** A person cannot read such a key in the advice, or in a client's error. JSON output is as it was.
