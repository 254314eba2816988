# `policy show` printed a file that `apply` rejected

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** A file of 3.9 MB was shown as 4.5 MB.

**Cause.** Files had the same limit as the stored form, which is denser.

**Fix.** A file may take four times that.

**Test.** `ShownPolicy.CanBeReadBackHoweverLarge`.
