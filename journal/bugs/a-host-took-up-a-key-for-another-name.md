# A host took up a key for another name

- **Found by** an independent, model-run check of operators' commands. Hosts with default names were handed their own keys, as the manual said. After a restart of the matchers, or the shared key's revocation, every request was refused.
- **Cause.** A host chooses and checks its name only as it starts, but took up any valid key later.
- **Fix.** It keeps its old key if the new one does not cover its name, and warns. It still takes up `ca.crt`, so revocations reach it. The manual's steps now include a restart.
- **A wrong step.** The manual then said to drain a host's future name first. Another such check found that `tariff drain` rejects a name that it has never heard, so the drained host went back to work.
  Accepting unknown names would let a typing error pass for a drain, and that drain would end after five minutes. The manual now says to leave such a host stopped.
- **What is left.** A host whose old key is revoked before that restart gets no work.
  We did not build a restart by the host itself. A drain goes by name, so a drained host would return to work, and one hand-out would stop all hosts together.
- **Test.** `test_a_host_that_keeps_its_key_still_heeds_revocations`, and the expected failure `test_a_host_that_has_its_own_key_outlasts_the_shared_one`
