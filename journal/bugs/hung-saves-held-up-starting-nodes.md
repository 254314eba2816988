# Saves that hung held up every node that started

**Found by** the model that mended [full folders](../majorities.md#full-folders), as the rest of that bug.

**How it showed.** In the simulator, with most coordinators' disks hung, restarted routers and hosts served nothing.

**Cause.** Reads waited for a stored version that could not be released. They get the released one only if a majority say that their saves fail, and a hung save never fails.

**Fix.** A save that has taken 3 s counts as failed until it ends. That only withholds a vote, so safety needs no clock.
Nodes still wait if the coordinators then restart, since that looks just like old folders beside a change that was in force.

**Cost.** A change whose saves take over 3 s is reported as stored but not yet in force.

**Test.** `FullFolders.NorDoesOneWhoseSavesHang`, and `KnownBugOfFullFolders.*` for the rest.
