# Ids, texts and scores changed on their way through a model

- **Found by** an independent, model-run check of the connectors.
- **How it showed.** The id 2^64 - 2 arrived as -2, -1 as 1.8e19, and a text was cut at a zero byte. Distinct double or int64 scores tied.
- **Cause.** Ids were kept as signed, any 64-bit number passed for any other, texts went as C strings, and scores became floats before the best were picked.
- **Fix.** Ids are unsigned and must arrive exactly. Any overflow is the request's error. Texts go with their lengths, and scores keep their precision until they are ranked.
- **Cost.** An id of 2^63 or more no longer wraps into an int64 input. Other features may still round in a real input, as counts and times usually do.
- **Test.** `test_ids_arrive_exactly_or_are_an_error_and_scores_keep_their_order`, `test_a_number_outside_its_inputs_range_is_an_error`, `test_strings_reach_a_model`
