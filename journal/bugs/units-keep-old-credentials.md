# Under the package's units, new credentials needed a restart

- **Found by** a model-run review of the package.
- **Showed as** a node that went on with its old certificate and authority after the files were replaced.
- **Cause.** `LoadCredential=` copies the files once, at the start.
- **Fix.** `systemctl reload` mounts a fresh read-only copy over the unit's own, and the node takes it up as it does any renewal. A folder that the unit's user can write
  was rejected, since root would then follow that user's links. The start is unchanged, so a reload that fails changes nothing.
- **Test:** `tests/e2e/test_unit_reload.py`, on a process with mounts of its own. It has not run under systemd itself.
