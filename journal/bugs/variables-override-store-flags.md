# `TARIFF_MEMBERS` overrode `--members`

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** With the variables exported, `store backup` saved another store than its flags named. A malformed variable also failed commands
that do not use it.

**Cause.** CLI11 reads the environment for every subcommand, called or not, and the store's share their flags.

**Fix.** A command's variables are bound only once it is called. A backup also never replaces one of another fleet.

**Tests.** `test_flags_outrank_the_environment`.
