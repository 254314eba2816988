# One hang restarted a whole cell

**Found by** an independent, model-run check of the fixes to hosts.

**How it showed.** One request hung one of four lanes on each of two hosts. Both restarted 30 s later, and the cell served nothing while their
rankers loaded.

**Cause.** A request reaches its hosts within one deadline, so their timers for a hang ran out together.

**Fix.** A host that still serves waits 1 to 16 times as long, by its class and number. Hosts of different classes, or of `--number any`, share a
turn one time in 16.

**Tests.** `RestartTurn.*` covers the turns. The wait itself was checked once, on real processes.
