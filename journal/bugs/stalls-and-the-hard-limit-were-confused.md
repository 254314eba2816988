# Stalls and the hard limit were taken for each other

- **Found by** the checker's rule on falsely named limits, and an independent, model-run check.
- **How it showed.** With three of four cells stalling, 372 refusals said `OVER_HARD_LIMIT` though the region spent far less than its budget. With
  full lanes and a few stalls, most said `OVERLOADED`. All figures here are simulated.
- **Cause.** A matcher called its hosts starved whenever most had timed out of late, whatever they spent. A gateway passed on the word of the one
  cell that still ran, which was indeed full.
- **Fix.** A matcher says so only while its hosts also spend under 0.8 of their allowances. A gateway says `OVERLOADED` if half of the region's cells
  have lately said so. The two-second spend of the reports was tried first, and was too old at the start of an overload. Only reasons
  change.
- **Test.** `Reasons.*`.
