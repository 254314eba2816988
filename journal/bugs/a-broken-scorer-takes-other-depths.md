# A scorer that failed for everyone took the other depths too

- **Found by** an independent, model-run check of the hosts' fixes.
- **How it showed.** With eight surfaces, 481 of 800 requests got only the baseline, against 59 in 0.2.0.
- **Cause.** A scorer is now withdrawn only from a kind of request, for at most 1 s, so rare kinds always try it.
- **Fix.** Once a scorer has only failed for a second, on three kinds, it is withdrawn from every kind on which it has failed once since. To withdraw it
  from all kinds would have let one caller take it from the others again. Any success ends that.
- **Cost.** Each kind loses one request's depth on each host, every 30 s.
- **Test.** `FailingScorers.OneThatFailsForEveryoneIsSeldomTriedByVariedRequests`
