# Another local user could stand in for a service

**Found by** a model-run reading of who may use a plaintext port.

**How it showed.** While a service was down, any user of its machine could bind its loopback port, read callers' requests and answer them.

**Cause.** The host never asked who listened there.

**Fix.** It [asks the kernel](../replica-checks.md) before a call, and trusts the users that its own plaintext ports do. A port at which no listener has ever been seen is let through, since a container's published port can be only a firewall rule, which root made.

To trust whoever listened first would have broken no installation. But a stranger can be the first, as at boot.

**Cost.** A service that listens on loopback as another user needs the host's `--local-users`. A host makes up to 1,000 more lookups a second in the kernel's socket table.

**Tests.** `ReplicaTest.AnotherUser*`.
