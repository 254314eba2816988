# Answers had explanations that nobody had asked for

**Found by** an independent, model-run check of clients' records.

**How it showed.** 3 of 18,686 answers, all to requests sent while the depths changed.

**Cause.** A matcher asks for an explanation for its decision log, and removes it afterwards. It returned before that for work of an older layout.

**Fix.** It removes it on every path.

**Test.** `MatchersBooks.AnExplanationMadeForTheLogStaysHereThoughTheDepthsHaveChanged`.
