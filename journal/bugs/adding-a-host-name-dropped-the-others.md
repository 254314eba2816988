# Adding a host's name dropped the others from certificates

- **Found by** an independent, model-run check of operators' tools. After `certs --hosts NEW` and its advice, no existing store member could start.
- **Cause.** The remembered names were used only without `--hosts`.
- **Fix.** New certificates have both.
- **Cost.** To drop a name, take it out of the folder's list of hosts, and make all serving certificates again.
- **Test.** `CertificatesTest.AHostThatIsAdded*`
