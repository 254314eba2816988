# A server never heard a host of 0.6.0 after a revocation

- **Found by** an independent, model-run review of the fixes to servers.
- **How it showed.** During an upgrade, a restarted server took no change, and said that it heard none of the hosts that served beside it.
- **Cause.** A host counts once its digest equals that of its part. The part had gained fields that 0.6.0 neither merges nor reads back.
- **Fix.** Hosts now always send the field `part`. One that does not gets its part without the later fields, and is compared with that. To drop them for all hosts would pass a provisional voter off as settled.
- **Cost.** None.
- **Test.** `test_a_restarted_server_hears_a_host_of_0_6_0_after_a_revocation`
