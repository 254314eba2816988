# A command of 0.4.0 failed beside any other change

- **Found by** an independent, model-run check of half-upgraded fleets.
- **How it showed.** Of two operators who set different caps at once, one got exit code 1.
- **Cause.** Coordinators reject a request whose read is out of date, and an old command does not read again.
- **Fix.** A version lists what each of the latest edits concerned: a cap, a budget, a floor, a drain or a product. An old command's request passes those of other things. Otherwise it exits with 3 and is told to run again.
- **Cost.** Its forecast can be out of date, as in 0.4.0. It still fails beside an `apply`, and a drain fails beside another.
- **Test.** `Commands.AnEarlierReleasesCommand*`
