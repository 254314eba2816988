# A depth that is as dear as its caller says is run again and again (open)

- **Found by** an independent, model-run check of the hosts' fixes.
- **How it showed.** A depth of 600 ms, stated as such, got about 15% of all requests refused on two gRPC hosts. 0.2.0 refused none.
- **Cause.** After 32 answers without a scorer its statement is divided by 8. The step is then called whole, and ends after the answer, so nothing
  corrects that.
- **Fix.** None yet. The doubted step should begin with a short call.
- **Test.** `KnownBugOfCosts.AScorerThatIsTrulyTooDearSeemsCheapAgainOnceItIsNotRun`
