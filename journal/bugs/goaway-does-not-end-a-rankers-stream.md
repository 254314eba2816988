# A ranker's GOAWAY did not end `ScoreStream`

- **Found by** an independent, model-run check, by reading.
- **How it showed.** A lane went on sending calls on the stream, so a ranker's graceful stop waited out its whole grace and then cut a call.
- **Cause.** Only new calls looked at GOAWAY.
- **Fix.** A lane drops its stream at once if it is idle, and otherwise after the response.
- **Test.** `StreamTest.ALaneLeavesAStream*`
