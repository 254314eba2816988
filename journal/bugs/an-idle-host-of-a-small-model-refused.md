# An idle host of a small model refused requests

- **Found by** the first test of many callers at once against an ONNX model, on a busy machine.
- **How it showed.** Sixteen callers, a deadline of 2 s, and 50 µs of work a request: 0.3 to 10% of 1,500 requests were refused, as over the hard limit or overloaded.
- **Cause.** A stage that no call can hold began with a call of one item. The item took 0.01 µs and the call 10 to 150 µs. What the call took beyond its
  usual fixed part was put down to that item, both in the host's pace, which took it for lists that had turned full and rose up to 9,000 times, and in the request's own
  forecast. A baseline of 0.05 ms was then forecast at 400 ms.
- **Wrong guesses.** We first blamed the short lists, and then the policy's cost, which was 100 times too high. Neither was needed for it. Logging each refusal's forecast showed the cause at once.
- **Fix.** Lists are taken to have turned full only by an excess above the error of timing. And a first call holds 0.2 ms of items, or one if that is longer.
- **Result.** Refused of 6,000: 232 before, 1 with the first change, and none in two runs with both. Calls a request fell from about five to two.
- **Test.** `Pace.NoiseInCallsOfOneCheapItemIsNotTakenForListsThatTurnFull`, `SharedCalls.AFirstCallOfCheapItemsHoldsEnoughToTimeThem`
