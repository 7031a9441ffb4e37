# The second word of a lifetime became the key of a step

Status: fixed.

**Found by** an independent, model-run test of users' files.

**How it showed.** `put-for 1h 30m KEY VALUE` committed, and wrote the key `30m`, although `--keep-for` takes that duration.

**Cause.** A step's lifetime is one word, and any next word was its key.

**Fix.** The step is refused if the lifetime can be read on into the key. Taking the longer reading would misread a key that looks like a duration. Such a key now needs an escape, which the message gives.

**Test.** `no_word_of_a_lifetime_is_taken_for_the_key`.
