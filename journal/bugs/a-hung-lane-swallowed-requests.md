# A hung lane made a host of a small budget swallow requests

- **Found by** an independent, model-run check of the rankers' interfaces.
- **How it showed.** One request hung one of two lanes on three of five hosts, at a budget of 0.45. From then on half of all requests were refused at their deadline, beside idle hosts.
- **Cause.** A hung call counts as spend, so it left the other lane no room. But only the start of a call knew that. The host said that it was idle, admitted baselines, and sat on them.
- **Fix.** While a lane hangs, admission and the load that a host states go by the room of the whole host too. A host whose hung calls take all of its allowance counts as hung:
  it takes no work, and restarts after `--hang-s`.
- **Cost.** None: it could run nothing before either.
- **Test.** `RankerFaults.AHungLaneMakesItsHostSit*`
