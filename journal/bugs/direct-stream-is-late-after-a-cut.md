# A plain stream is late after a cut has healed (open)

- **Found by** an earlier model-run [check from outside](../outside-check.md), which could not show the cause.
- **How it showed.** With a gateway's port cut off for 2 s, a stock client's stream got nothing for 1.3 s after the cut healed, four times of four. About 117 requests sent
  in that time were late.
- **Cause.** TCP's back-off in the caller's kernel. Half a second after the healing, `ss -ti` showed 13 KB of requests still unsent there, with a timeout of 1.7 s.
- **Fix.** None is possible at the gateway, which has not been sent those requests. The library and the proxy keep the time themselves, and dial again.
- **Test.** None of its own. `test_a_direct_call_gets_a_response_in_time_though_its_gateway_stalls` shows the same limit: only the gateway keeps a plain caller's time.
