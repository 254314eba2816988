# One large answer holds up other callers' requests

- **Found by** an independent, model-run check of clients and connectors.
- **How it showed.** With an answer of 15 MB every 2 s, about 60 of 4,000 other requests were refused, most as `NO_HOST`, and about 20 were late. At
  8 MB it was 7 and 5, and at 4 MB none. The fleet shared three cores of a busy machine.
- **Cause.** By reading: the answer crosses each shared link as one frame, and is copied on each hop's only thread. Pulses wait behind it, so sound
  peers seem silent.
- **Fix.** Open, and none was tried. It needs frames that can be interleaved, which is a change of the protocol.
- **Test.** None yet. The simulator charges nothing for a message's size.
