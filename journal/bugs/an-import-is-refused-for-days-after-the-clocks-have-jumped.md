# An import was refused for days after the clocks had jumped

Status: fixed.

An independent, model-run test of every promise found it, with
`an-import-is-refused-for-days-after-the-clocks-have-jumped.py`. After all clocks were two days ahead for some seconds,
both kinds of import refused the cluster's rows.

**Cause.** They compared versions with the command's clock. The horizon of an import was also raised to its newest
version, which would have expired every new id.

**Fix.** The horizon is the time of the import, and versions may lead the clock. The command says when they do. A file's
version is refused only if it leads by a century.

**A mistake in that fix.** The old check had also refused an import on a machine whose clock was slow. Without it, the
horizon lay before the last payments, whose ids could run again. A review of the change found that, and so did an
independent, model-run test of every promise, with `an-import-on-a-slow-clock-lets-a-paid-payment-run-again.py`. A restore
now raises an import's horizon to its newest version, unless that is over a minute ahead of the founders' clocks. The test is
`imports::a_paid_id_stays_expired_though_the_clock_of_the_import_was_slow`.

**Cost.** An import from a cluster that is still written to fails only after its second read.

**Test.** `imports::rows_that_were_written_while_the_clocks_were_ahead_are_imported_and_can_be_changed`.
