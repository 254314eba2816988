# Hosts moved twice when all their matchers were replaced

**Found by** `LostMatchers.MayAllBeReplacedUnderNewNames`.

**How it showed.** Under a cap, a simulated region spent about 8% less than its budget for two seconds, from a second after its new matchers had begun to serve.

**Cause.** The new matchers could take hosts moments apart. Each host took the first that said so, and nearly all of 48 then moved on to their own. Each move idles a host for a sublease.

**Fix.** A host that has been without a matcher for over 100 ms asks those that it would pass over, and gives them 25 ms. One that has just lost its matcher does not wait, since it has work to save.
In the traced run, no host now moves twice.

**Test.** The one that found it.
