# A drain lost its last responses on a slow link

- **Found by** reading the code.
- **How it showed.** A caller that read slowly, and went on writing, got a reset in place of the rest of its responses.
- **Cause.** The node exited once the socket had taken them. Input to a closed socket resets it, and that drops what is unsent.
- **Fix.** The node waits until the other end has acknowledged everything.
- **Cost.** A caller that is cut off can hold a drain for its limit of 10 s.
- **Test.** `OddCaller.LosesNoResponseToADrain*`
