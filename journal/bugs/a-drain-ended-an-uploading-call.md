# A drain ended a call that was still uploading

- **Found by** an independent, model-run check of the clients and connectors.
- **How it showed.** A `Rank` call with 250 KB on a slow link, and SIGTERM 0.3 s into it: `UNAVAILABLE` at 0.8 s, with no answer or refusal.
- **Cause.** A role counts only requests that it has been given whole. Once it had none, the front ended every call. The proxy shares that front.
- **Fix.** Each call winds itself up. A `Rank` call whose request is not whole is refused `DRAINING` at once, so its client has time to go elsewhere.
  A stream's response must name its request, so a stream is read to the end of the message that is arriving, and no further.
- **Cost.** A stream that stalls in the middle of a message holds the drain up for at most one deadline.
- **Test.** `DrainedMidUpload.*`
