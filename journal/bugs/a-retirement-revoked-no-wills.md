# A retirement freed a floor, but revoked no wills

- **Found by** a model's reading of the previous fix, and then shown in the simulator. An earlier script on real processes had not made the heir lend.
- **How it showed.** Hosts were cut off with their matcher, which died and was retired while its standby was heard. The planner gave the floor to another region. Within the wills' 5 s the standby was cut off with those hosts,
  and lent the floor too. The fleet spent 1.46 of its cap at most, and still 1.41 when the run ended 5 s later. If the cut healed instead, subleases passed the cap too, but no second was over 1.05.
- **Cause.** Rule 15 counts a will until every heir has revoked it, but a retired floor was freed once every heir had been *heard*.
  Also, a region's retired floors shared one entry, and the planner waited anew only if its figure changed. A second retirement beside an entry that had reached the whole cap waited for no heir that had been heard before.
- **Fix.** Each retired matcher has its own entry, `OWNER/retired`. For that, a planner passes on the same revocation that an owner asks for, and frees the floor when each heir has taken it. No message has changed.
- **Figures.** 18 simulated runs varied the moment of the second cut, with hosts that had wills, hosts that already lodged, and a restart of the planner. Subleases passed the cap in 11 before, and in none after.
- **Cost.** The floor is free one exchange with the heirs later. Hosts that reach an heir after the retirement serve nothing until a planner admits them.
  If an heir is cut off after it has revoked and before the planner hears that, its hosts serve nothing and the floor stays stranded too. Seven of the 18 runs ended with the region unserved and about half of the cap unspent. Five of those had served within the cap before. They were not traced one by one.
- **Rejected on paper.** Keeping one entry and revoking the wills of all owners: each new planner would then turn out the lodgers of matchers that nobody has retired. Waiting out the wills' 5 s: a lodger stays for longer.
- **Tests.** `Heirs.NoWillOfARetiredMatcher*`, `LeaseRules.ASecondRetirement*` and `LeaseRules.*HaveRevokedItsWills`. All three failed before. The last replaces a test which expected the floor to be free before any revocation.
