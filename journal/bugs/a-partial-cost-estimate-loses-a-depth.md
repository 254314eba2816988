# A caller that stated only some costs could lose a depth

- **Found by** an independent, model-run check of the hosts' fixes.
- **How it showed.** With one scorer's cost in milliseconds and another's left out, 150 of 150 requests got only the baseline on idle hosts.
- **Cause.** A cost that is left out counts as a statement of the policy's figure, and is then divided by the caller's unit. The depth never fits, so
  is never measured.
- **Fix.** The scales are told which costs were stated, and each scorer has a unit of its own. One that seems too dear is
  [probed](a-truly-dear-depth-is-run-again.md), however far it is overstated.
- **Tests.** `Statements.AScorerThatIsLeftOutIsNotInTheCallersUnit`, `Statements.AreProbedAtThePolicysFigure*`
