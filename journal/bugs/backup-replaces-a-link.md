# `store backup` replaced a link, and left the file behind it old

**Found by** an independent, model-run check of the operator's tools.

**How it showed.** It said "saved", but the linked file restored an old policy. A pipe was replaced likewise, and overlapping backups failed each
other.

**Cause.** The draft was renamed over the name as given, and had the same name for every writer.

**Fix.** Links are followed, anything but a regular file is refused, and each writer has a draft of its own.

**Tests.** `FilesTest.AReplacementFollowsALinkAndRefusesAPipe`.
