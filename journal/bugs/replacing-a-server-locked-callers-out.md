# Replacing a server locked callers out

- **Found by** an independent, model-run check of servers.
- **How it showed.** The manual gave gRPC callers a server's `client.crt`, which its replacement revoked without a word.
- **Cause.** The manual was wrong. That key is the machine's, and must end with it.
- **Fix.** Callers get their own, from `tariff certs --callers`. A replacement and a revocation both say so.
- **Cost.** Callers that have that key need a new one before their server is next replaced.
- **Tests.** `test_a_revoked_server_stops*` checks the words.

To leave the key valid lost, since a revoked machine would then keep a way in.
