# A misspelt table of settings was ignored

**Found by** an independent, model-run check of 0.3.0 on real processes.

**How it showed.** With `tls = true` under `[gateways]`, a gateway served in plaintext on its default address.

**Cause.** A daemon passed over every table but its own, since one file serves all roles. The same reader turned a nested table into text, dropped the second spelling of
a key, and read `no_discover = true` as `discover = true`.

**Fix.** A table must be a role's, and the others are rejected or read rightly. The readers of policies, scenarios and Fennel's conditions already reject unknown keys.
The keys of another role's table are still checked only by that role, because a program of the user's may add flags.

**Tests.** `test_bad_settings`, `Settings.*`.
