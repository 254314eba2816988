# Hosts that waited to join blocked a replacement

- **Found by** an independent, model-run check of servers.
- **How it showed.** With two voters lost and twelve new hosts retrying, no replacement succeeded in 80 s.
- **Cause.** Each host's try held the server's thread for 3 s, and eight filled the one queue.
- **Fix.** Hosts have a queue of their own. Their class is checked against the store directly, and a failure of that is repeated to the others for up to a second without a new try.
- **Cost.** A join can come a second later after an outage.
- **Tests.** `test_without_a_majority_changes_are_refused*`
