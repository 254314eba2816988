# A recovery by other names split the store

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** `tariff store recover --accept-loss` was given the members' host names, while they listed each other by address. It left the store without a quorum.

**Cause.** The command took its own spelling of the running members from the members' list, and so told each to go on without all others.

**Fix.** It goes by the name that each member reports. Two names of one member count once towards the majority.

**Cost.** None.

**Test.** `Recover.KnowsMembersByTheirOwnNames`.
