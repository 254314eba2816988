# An outage used up the turns of a caller in a large unit

- **Found by** an independent, model-run check of the new handling of callers' costs, before release.
- **How it showed.** After an outage of 8 s, an idle fleet refused such a caller for 23 s more.
- **Cause.** Hosts insisted on its 3rd, 12th, 48th... unanswered request, and requests that reached no host counted.
- **Fix.** Turns go by the clock. The wait is 1 s, and grows fourfold only while the gateway has answers for others.
- **Cost.** At first it made [a lone dear caller overspend](a-lone-dear-caller-was-tested-every-second.md) every second.
- **Test.** `Statements.AreProbedAtThePolicysFigure*`
