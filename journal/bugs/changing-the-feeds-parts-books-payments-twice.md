# Changing the feed's parts as the guide said booked payments twice

Status: fixed.

An independent, model-run test of the manual found it, with
`changing-the-feeds-parts-as-the-guide-says-books-payments-twice.py`.

**Cause.** The guide said to begin all new parts after the lowest stored cursor. That repeats whatever the faster parts
have applied, which only a copy of rows can bear. The feed itself gave what it was asked for.

**Fix.** The step is now to bring every part to exactly the highest cursor, and to begin the new parts there.

**Cost.** The slowest part must catch up first.

**Test.** That script, which follows the new step.
