# An understatement was taken as borne out, and later ones overspent

- **Found by** an independent, model-run check of callers' costs. 0.2.0 overspends too.
- **How it showed.** One request in five stated a hundredth of its cost. A whole stage went into one call of 250 ms, and a host spent 1.46 times its budget.
- **Cause.** A request that was a third cheaper than usual bore out whatever it had stated. No statement was then far below the least, so none began with a short call.
- **Fix.** A statement that was far too low counts only as the cost that was measured. With that alone one of two real runs still reached 1.41, by a way that was not traced.
  So every request now begins with a call that is short at an eighth of the usual cost, where the floor had been an eighth of the policy's figure.
- **Test.** `Statements.ThatAreUnderstated*`
