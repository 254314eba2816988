# A full fleet could not replace a voter

- **Found by** a model that read the code.
- **How it showed.** After 2,000 joins, a replacement was refused like any other machine.
- **Cause.** One limit counted hosts and servers.
- **Fix.** Twenty more servers are admitted past it.
- **Cost.** None.
- **Tests.** `Registry.AFullFleetTakesNoHost*`
