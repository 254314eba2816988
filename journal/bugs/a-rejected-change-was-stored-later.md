# A rejected change was stored later

**Found by** a property test of products' changes under faults, on 2 of 400 seeds.

**How it showed.** The removal of a product was rejected, since there was none. The product was then added, and was removed again with nobody asking.

**Cause.** The command's first attempt lay in a paused coordinator, and the second got the rejection. Only stored changes leave a receipt, so nothing stopped the first.

**Fix.** A rejection is final only if every earlier attempt was answered. Otherwise the command gives the reason, says that the change may yet be stored, and exits with 5.
To store a receipt for each rejection would stop the late copy, but would send every typing mistake to every router as a version.

**Still open.** The late copy can still be stored, so those two seeds still fail. `KnownBug.ALateCopyOfARejected*` holds that.

**Test.** `ARejectedChange.*`, of the simulator's operators. The command has the same rule, and no test of its own.
