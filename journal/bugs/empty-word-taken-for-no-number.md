# An empty word was taken for no number

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** `model rollback ""`, from an unset variable, froze the newest model. `policy rollback 010` meant version 8.

**Cause.** Those are the ways of the library that parses the command line.

**Fix.** Versions and models are checked as decimal numbers.

**Test.** `test_an_empty_word_is_no_number_and_a_leading_zero_is_not_octal`.
