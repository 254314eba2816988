# One reflection request stopped a gateway

- **Found by** an independent, model-run check of callers. A symbol of 1 MB, `a.a.a...`, kept the serving thread busy for minutes.
- **Cause.** Protobuf's generated pool looks up every prefix of a symbol that it lacks.
- **Fix.** Reflection has a pool of its own, with only the public files. That takes one look-up.
- **Cost.** None.
- **Test.** `test_reflection_answers_for_a_symbol_of_very_many_parts`
