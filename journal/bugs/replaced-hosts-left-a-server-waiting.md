# Replaced hosts left a server waiting

- **Found by** an independent, model-run review of the fixes to servers.
- **How it showed.** A lone server restarted, and its host returned without its folder, with `--replace`. Requests were served, but changes failed with the advice to start a host.
- **Cause.** The server waited for a host that it had itself revoked since.
- **Fix.** A replaced host no longer counts as a possible witness. With none left, the rule for a fleet without hosts applies. A bare revocation does not count. The advice now says which hosts do.
- **Cost.** A snapshot whose hosts are all replaced passes for a reboot, like one that knows no host. Hosts that return under new names still need `machines recover`.
- **Test.** `Voters.TheOnlyVoterGoesOnOnceEachHostThatItKnewIsReplaced`
