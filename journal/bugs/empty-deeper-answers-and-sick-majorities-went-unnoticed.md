# Empty deeper answers, and a pool that was mostly sick, went unnoticed

- **Found by** reading, when sick replicas were first ejected.
- **How it showed.** A replica whose baseline was sound, and whose deeper answers were empty, gave those to callers for good. If most of a pool rejected sound requests, nobody was a suspect.
- **Cause.** Only a host's first reply counted. And the usual share of faults was the peers' median.
- **Fix.** An empty final answer after a baseline with items counts as a fault, and a suspect's is tried on another host. If that fails, the caller gets the baseline.
  The usual share is no more than the best peer's can be, by three standard deviations. Where bad requests are spread evenly, that bound lies above the median and changes nothing.
- **Test.** `SickService.AReplicaWhoseDeeperAnswersAreEmpty*`, `SickReplica.NorDoSevenOfTen`
