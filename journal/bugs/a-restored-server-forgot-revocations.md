# A restored server forgot revocations and hosts

- **Found by** an earlier check, which listed it.
- **How it showed.** After the only server's folder was restored, revoked hosts and replaced secrets worked again. Hosts that had joined later could be neither listed nor revoked.
- **Cause.** Hosts knew all of that, but a server could not believe a host.
- **Fix.** A server seals the part of the registry that it gives a host. A host shows its part to a server that lacks some of it, which merges it.
- **Cost.** A host's part now lists revoked hosts too.
- **Tests.** `Registry.HostsPartsBringBack*`, `test_a_restored_folder_learns*`

The first version showed the part only after an answer. A restored server gives a later host no answer, which the test on real processes found. What no surviving machine has heard of stays lost.
