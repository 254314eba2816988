# A too dear surface in a small unit overspent without end

- **Found by** an independent, model-run check of callers' costs.
- **How it showed.** A caller stated milliseconds, and one surface was truly 200 times as dear. Each of its requests made 800 ms calls, hosts spent
  1.7 times their budget, and 69 of 80 requests of another surface were refused.
- **Cause.** Only answers teach a unit, and this source never had one. Meanwhile a figure below the policy's was feared at the policy's figure.
- **Fix.** Until its first answer, a source begins with a call that is short even at 2 ms an item, if it states under a third of the policy's figure
  or has waited 0.4 s. The same run now spends 0.99 of the budget at worst, and the other surface has no refusal. Its first calls still took 120 ms.
  A new source in a small unit makes a few more calls until it is answered. One whose figures look ordinary can still overrun in its first 0.4 s.
- **Test.** `Statements.AreProbedAtThePolicysFigure*`
