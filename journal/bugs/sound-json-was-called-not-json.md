# With `--depth-field`, sound JSON was called not JSON

**Found by** an independent, model-run check of Tariff in front of an HTTP service.

**How it showed.** Text that was cut inside an emoji, `1e999` and an integer of 400 digits each got a 400.

**Cause.** The parser judged values that it only had to skip.

**Fix.** It reads a copy in which such values are replaced by others of the same length. A compressed body is still refused, now with its true cause.

**Tests.** `JsonField.SkipsValues*`.

The first fix also let malformed numbers pass if they were huge, such as `01e999`. The fuzzer had been loosened to skip any body that its parser rejects. Once it forgave only those two kinds of value, it found this in seconds. `JsonField.RefusesABody*` has the case.
