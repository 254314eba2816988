# Two types were named `tariff::Call`

**Found by** a model, in an unoptimised build.

**How it showed.** An unoptimised program that linked both the gateway and the host crashed.

**Cause.** The gateway's request in flight and the host's call of a scorer had one name, so the linker used one's inline functions for both.

**Fix.** The gateway's is now `Inquiry`. `tools/lint-names` fails on any such pair, and found no other.

**Test.** `test_no_two_types_have_one_name`.
