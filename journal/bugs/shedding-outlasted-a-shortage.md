# Shedding outlasted a shortage

- **Found by** random faults (seeds 630231 and 630395).
- **How it showed.** A gateway still said `OVERLOADED` over a second after its machine had its processors back.
- **Cause.** One sample of the transit counted for half a deadline at most. Callers keep away from a gateway that sheds, so it had few samples, and its pressure fell slowly.
  That is read from the code and shown by the test. It is not proved for those two seeds, which other changes of timing also made pass.
- **Fix.** While it sheds, a sample that calls for no refusals counts for the whole time since the last.
- **Test.** `UnderDelay.RefusalsEndAsSoonWhenFewRequestsCome`. [The figures](../sorting-failed-seeds.md).
