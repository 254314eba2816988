# Simulated links healed sooner than real ones

- **Found by** an independent, model-run review of the fault tests.
- **How it showed.** By reading: after a cut, the simulator replaced a stuck link in cases where `net/loss_recovery` would not, or not yet.
- **Cause.** It had a rule of its own. A knock took no time, was never lost, and was answered by a dead process. Any recent message counted as a sign of
  life, though it came before the last try. Gateways gave up their callers' connections. A cut counted as a loss of every packet, which made resends free.
- **Fix.** Both now ask `LossRecovery::IsStuck`. A knock and its answer are packets, and only a listening process answers. The other three follow the real code too.
- **Test.** `EngineTest.NobodyAnswersAKnock*`.
