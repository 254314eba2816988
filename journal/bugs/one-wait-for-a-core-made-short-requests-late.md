# One wait for a core made short requests late

- **Found by** an independent, model-run check of the clients' record. The library and proxy were late for 266 of 257,993 requests with up to 60 ms, and for 30 of 726,676 longer ones.
- **Cause.** At 50 ms the library kept back 1.5 ms and a gateway 3.3, and a thread that shares its core waits up to 4.
- **Fix.** The library keeps 4 ms from 50 ms up, and less below, unless the way to a host with room takes over half of it. A gateway keeps 10 ms for a plain caller, or a fifth of what the way leaves. [The entry on late callers](../late-callers.md#more-slack-at-short-deadlines) has the options.
- **Cost.** In a simulation at 40 ms, each millisecond cost about 0.007 of the share of the optimum. A plain caller with 50 ms has 6.7 ms less for depth.
- **Test.** `StalledCaller.*` and `OneGateway.LeavesAPlainCaller*`.
