# A hang in `Begin`, `Open` or `Conclude` was for good

- **Found by** reading, and shown by an independent, model-run check of the rankers' interfaces.
- **How it showed.** One request that hung in `Open` took three hosts, which did not restart after `--hang-s`.
- **Cause.** The check for hangs ran on the host's own thread, which makes those calls or waits for them.
- **Fix.** A host with a ranker in its process has a thread that watches the check. After `--hang-s` without one, it runs the program anew, or exits with 1 under a `main` of the user's own.
  It also exits if SIGTERM has come meanwhile.
- **Cost.** One thread. Such a host cannot drain first, but it has long been silent.
- **Tests.** `test_a_host_whose_thread_hangs_for_good_restarts_and_serves_again[stuck]`, `test_a_host_whose_own_thread_hangs_still_exits_on_sigterm`
