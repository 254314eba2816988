# Whole-number features rounded silently

- **Found by** a model-run review of the fix for ids.
- **How it showed.** The feature 16,777,217 in `ints` reached a float input as 16,777,216. Hashed categories that differ became one.
- **Cause.** Only `$id` and `$user_id` had to arrive exactly, but the host cannot know which other whole numbers are names.
- **Fix.** A whole number that its input cannot hold is the request's error, which says what to do.
- **Cost.** A caller that wants a large count or time rounded must send it in `doubles`.
- **Test.** `test_a_whole_number_never_rounds_and_a_real_one_may`.
