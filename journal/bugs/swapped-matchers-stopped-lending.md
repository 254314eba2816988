# Swapping a cell's two matchers stopped its lending

**Found by** two independent, model-run checks that followed up leads.

**How it showed.** Nothing showed until hosts died. Their shares were then stranded, and a quarter of the requests refused.

**Cause.** The standby dialled the policy's first address, which was now its own, and took itself for its partner.

**Fix.** A partner has the other seat. A standby that meets its own seat at one address dials the other, so the order is harmless.

**Test.** `Reshaping.MatchersThatAreListedInEitherOrderLend`.
