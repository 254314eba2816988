# A change that had exited with 5 was stored after the next change

- **Found by** an independent, model-run check of the operator's tools.
- **How it showed.** A `cap remove` was held up on the network and exited with 5. It lifted the cap after a later `unpin`.
- **Cause.** A request may pass edits that do not concern it, so that teams do not hold each other up. Nothing bounded for how long.
- **Fix.** It may pass them only within 2 s of its read, by the coordinators' clocks. A command does not exit with 5 sooner.
- **Cost.** A slower command reads again. A command of 0.4.0 is timed by its own clock.
- **Test.** `WallClocks.OnlyAPromptRequest*`
