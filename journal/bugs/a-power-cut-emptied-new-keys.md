# A power cut emptied new keys

- **Found by** an independent, model-run check of the operator's tools.
- **How it showed.** `tariff certs` exited with 0. After a power cut 6 s later, its keys were empty files.
- **Cause.** Nothing flushed them.
- **Fix.** The command flushes its folder.
- **Cost.** A flush for each file.
- **Tests.** None in the repository, since it takes a disk that can lose power. The check that found it passes.
