# One change under an accented name made the store unreadable

**Found by** independent, model-run checks of outside software and of the operator's tools.

**How it showed.** An operator whose certificate had an accented name as a TeletexString, or a name of over 127 bytes, made one change. It was
acknowledged. No node could parse that version or any later one, so every command failed and restarted nodes served nothing.

**Cause.** The name was copied from the certificate as raw bytes, and cut at a byte. Protobuf writes a string that is not UTF-8, but refuses to
read it. Nothing read a version back before it was stored. A coordinator's `--name` and a summary cut at 300 bytes could do the same.

**Fix.** Names are converted to UTF-8, names and summaries are cut between letters, and such flags are checked. Whatever the source, the store's
client unpacks each version as a router would, and refuses to write one that fails. That costs one unpacking a write.

**Tests.** `Subject.*`, `Summarize.CutsBetweenLetters`, `EtcdStore.RefusesAVersionThatCouldNotBeReadAgain`, `test_text_that_is_not_utf_8_is_bad_input`.
