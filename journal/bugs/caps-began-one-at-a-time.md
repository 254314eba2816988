# Caps with one start began one at a time

**Found by** a model's reading of the code. It was not reproduced on real processes.

**How it showed.** Of 60 caps with one `--from`, the last would bind seconds late. And a cap with a later `--from` drew no warning, however tight it was.

**Cause.** The planner began one cap for each round and write. The command's forecast counted only caps that had begun.

**Fix.** All that is due makes one change. The forecast takes a new cap as begun.

**Tests.** `Commands.AllCapsThatAreDueBeginInOneChange`, `test_a_cap_that_begins_later_draws_a_warning`.
