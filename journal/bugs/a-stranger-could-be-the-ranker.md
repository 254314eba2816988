# Another local user could be a host's ranker

- **Found by** reading.
- **How it showed.** It never did. Whoever bound a ranker's or model server's loopback port first would have got the requests, and ranked them.
- **Cause.** Only the listening side of a plaintext port asked who was at the other end.
- **Fix.** A host asks the kernel who listens, for each new connection. That must be root, its own user, or one that `--local-users` or `--local-group` names. A Unix socket is guarded by its folder.
- **Cost.** A host whose ranker runs as another user needs the flag. A port without a listener of its own, as behind address translation, needs a Unix socket instead.
- **Test.** `test_a_host_calls_no_ranker_or_model_server_of_another_user`
