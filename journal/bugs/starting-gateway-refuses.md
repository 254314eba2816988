# A starting gateway took calls and refused them

- **Found by** an independent, model-run check, by reading.
- **How it showed.** A gateway or proxy accepted connections before it had a version or a cell. A plain client that balances over several would send it calls, and get `NO_HOST`.
- **Cause.** The port was served from the first turn of the loop.
- **Fix.** Connections wait in the system's queue until the node serves, or for half a second. A stock client uses no connection before the server has spoken on it.
- **Cost.** A node that cannot serve gives its first refusals and health checks half a second later.
- **Test.** `GrpcTest.ANodeThatStarts*`
