# When one layout failed, the other answered unchecked

- **Found by** the developers, by reading.
- **How it showed.** In a unit test, a model of `[items, batch]` rejected a list, or its server found the list too long. The request was then answered with each item scored alone.
- **Cause.** A failure of the second layout counted against it, if it had failed on made-up items or lay along a server's first dimension.
- **Fix.** It counts against that layout only if three of the request's items, and three copies of one, fail too. Otherwise the failure is the request's.
  At a server, the longest head of the list that is known to run decides.
- **Not chosen.** To settle on the first layout after some failures, or after many equal scores, would be a guess.
- **Cost.** Five calls a request where there were three, for a served model that states `listwise = true`, shows no effect of the list and gets lists longer than its largest batch.
  That lasts until a request shows an effect. A batch that is fixed at 1 avoids it.
- **What is left.** An effect that only the list's tail shows, at such a server: `KnownBugOfLayouts.NorIsOneWhoseHeadShowsNothing`.
- **Tests.** `Layouts.AListThatTheModelRejects*`, `Layouts.NorIsOneThatIsTooLong*`
