# A caller with `@` in its name could have no share

- **Found by** an independent, model-run check.
- **How it showed.** `tariff certs` made the credential, and `[shares]` rejected its name.
- **Cause.** The key was checked as a name of the policy's own.
- **Fix.** A caller's name may hold `@`.
- **Cost.** Nodes of 0.2.0 reject such a policy, so add the share after the upgrade.
- **Test.** `ChangeTest.AShareMayNameAnyCallerThatACertificateCan`.
