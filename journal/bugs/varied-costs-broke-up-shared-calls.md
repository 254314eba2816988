# True costs that varied broke up shared calls

- **Found by** an independent, model-run check of the new handling of callers' costs, before release.
- **How it showed.** With calls of 15 ms and one surface whose costs varied twelvefold, a quarter of all requests were refused.
- **Cause.** Every statement under a third of the usual was feared to be in a new unit, and got a call of its own.
- **Fix.** Only one far below the lowest that a host has borne out is. A source's other lone calls come once a second at most.
- **Test.** `Statements.ThatVaryWidelyAndTrulyNeedNoCallsOfTheirOwn`
