# A rejected change was stored later

**Found by** a property test of products' changes under faults, on 2 of 400 seeds.

**How it showed.** The removal of a product was rejected, since there was none. The product was then added, and was removed again with nobody asking.

**Cause.** The command's first attempt lay in a paused coordinator, and the second got the rejection. Only stored changes leave a receipt, so nothing stopped the first.

**A first fix** only warned: after an attempt without a reply, the command exited with 5. We had ruled out a receipt for each rejection, since every typing mistake would go to every router as a version.

**Fix.** Only the command knows whether a copy may be astray, and its retries now say so. Just those rejections get a receipt, which is the complement of the change's id. It is stored by compare-and-swap,
so either it or the late copy comes first, and the command hears which. If the receipt cannot be stored, the command still exits with 5.

**Test.** `ARejectedChange.*`, of the simulator's operators. The command has the same rule, and no test of its own.
