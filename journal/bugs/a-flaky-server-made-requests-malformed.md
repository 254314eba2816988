# A model server that failed at random made sound requests malformed

- **Found by** reading, after [the mend for busy servers](a-busy-server-made-requests-malformed.md).
- **How it showed.** Four `INTERNAL` errors in a row, beside one run of made-up items that passed, blamed the request.
- **Cause.** Servers give that code both for bad values and for faults of their own.
- **Fix.** The host remembers for 30 s that a server has failed a call which it then took. If that call ran alone, no request is blamed for such a code. If it may have shared a batch, blame takes nine failures.
  Never to blame for `INTERNAL` lost: one caller's bad values would then count as failures of every host.
- **Cost.** A bad request at such a server is refused, or takes more calls. The very first four failures in a row, with no lapse before them, still blame their request.
- **Test.** `test_a_server_that_fails_at_random*`
