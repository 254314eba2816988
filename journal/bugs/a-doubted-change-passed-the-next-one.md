# A change that had exited with 5 was stored after the next change

- **Found by** an independent, model-run check of the operator's tools.
- **How it showed.** A `cap remove` was held up on the network and exited with 5. It lifted the cap after a later `unpin`.
- **Cause.** A request may pass edits that do not concern it, so that teams do not hold each other up. Nothing bounded for how long.
- **Fix.** It may pass them only until its command's timeout, counted from its read by the coordinators' clocks. A fixed 2 s was tried first, and teams' jobs then held a far operator's cut up for 16 to 26 s.
- **Cost.** The limit is only as good as the coordinators' clocks. A command of 0.4.0 gets 2 s by its own.
- **Test.** `WallClocks.OnlyAPromptRequest*`
