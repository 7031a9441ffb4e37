# An import refuses an expiry with a decimal point

Status: fixed.

**Found by** an independent, model-run test that wrote its file with Python's `timestamp() * 1000`.

**How it showed.** `1807383135000.0` was refused as "invalid type: floating point", without the field's name.

**Cause.** The field was declared as an integer.

**Fix.** Any number that is whole, as far as a float can say, is taken. A fraction, a negative number or a string is refused by the field's name.

**Test.** `an_expiry_is_any_whole_number` in `imports/spellings.rs`.
