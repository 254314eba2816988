# One large answer held up other callers' requests

- **Found by** an independent, model-run check of clients and connectors.
- **How it showed.** With an answer of 15 MB every 2 s, about 60 of 4,000 other requests were refused, most as `NO_HOST`, and about 20 were late. At
  8 MB it was 7 and 5, and at 4 MB none. The fleet shared three cores of a busy machine.
- **Cause.** The answer crossed each shared link as one frame, which each hop parsed, serialized and encrypted in one turn of its only thread. Pulses
  waited behind it, so sound peers seemed silent.
- **Fix.** `net/long_answers.h`. A payload of over 256 KB goes in parts, as the socket has room, and is moved from link to link. Other requests' messages
  pass between the parts, and a pulse goes before each. A node says in its notice that it reads parts, and older ones get whole frames.

Real processes on four cores of a busy machine, with a ranker patched to answer 15 MB twenty times in 18 s. The runs alternated.

| | others refused, of about 3,600 | large answers that arrived, of 20 |
| --- | --- | --- |
| before | 25, 14 | 3, 1 |
| after | 2, 0 | 5, 10 |

- **Later,** a gRPC call took over a payload of 1 MiB or more without a copy (`ByteQueue::Adopt`).
- **What is left.** A host and a proxy still copy the payload in one turn, and so does a gateway that sends a baseline ahead. Answers on one gRPC stream stay in order, so a caller's own requests wait behind its large answer.
- **Cost.** Two more types of frame, and one field.
- **Tests.** `LongAnswersTest.*`, `GrpcTest.ALongAnswer*`. `KnownBugOfLongAnswers.*` is expected to fail, and shows the proxy's copy.
