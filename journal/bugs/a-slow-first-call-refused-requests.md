# A slow first call refused requests

- **Found by** an independent, model-run trial with a stand-in for an accelerator.
- **How it showed.** A first call of 300 ms refused 75 requests, and kept its model out for 6 s.
- **Cause.** A host took work as soon as it had a version, so a request paid for the model's first call, and the host took that for its cost.
- **Fix.** `Ranker::WarmUp` runs on each lane's thread before the host links to its matchers. A host of model files or servers runs each new version on made-up items
  before it names that scorer. A gRPC ranker warms up before it answers `Describe`.
- **What remains.** The host cannot make up a request for a ranker of the user's own, so one that does not warm up is as before.
- **Test.** `ThreadLanes.EachLaneWarmsUpOnItsOwnThread`, `test_a_host_waits_for_its_server_and_outlives_it`
