# A shorter manual, and fewer known issues

The manual had grown to 56,600 words, and the known issues to 129 rows. One page, on operating, had 4,000 words and four subjects.

## The manual

| option | result |
| --- | --- |
| Shorten every sentence. | Not tried again: [a first reading](first-reading.md) had stopped at just such dense sentences. |
| Give each subject a page, and say each thing once. | Status, estimates and `whatif` have their own. `whatif` had been described on two pages. |
| Move what only a contributor needs beside its code. | The messages and heartbeats are in `src/tariff/mesh/`, and a run's files and several machines in `src/lab/`. |
| Move rules on which no user acts to the journal. | [They are here](fine-print-after-0.5.0.md). |
| Move the steps for a client of one's own to `proto/`. | Undone: a user needs them, and the package installs only `docs/`. |

The two moves account for most of the fall, so the project as a whole has about as many words as before.

## The known issues

Every expected failure has a row, or is named in the guarantees or on its tool's page, and every named test exists.

A row went to the guarantees only if no design can avoid it, by its test's own argument or by [the limits of floors](limits-of-floors.md). A wrong guess: the ten-second mean beside stranded budget looked like such a limit.
That entry shows it to be a choice between promises, so it kept its row.

These were mended. None changes a simulated run that has no staged holdout or explanation.

| bug | cause | test |
| --- | --- | --- |
| A staged change listed all of `default` as additions. | A deadline of its own moves that product's table under `products`, and differences were found by path. Both sides are now listed alike first. | `Arms.ADeadlineOfItsOwn*` |
| Staged users left a holdout whose depth was redefined. | The depth was looked up in the joint catalog, and not in the user's arm. | `Arms.StagedUsersStay*` |
| An explanation gave more time on the host than at the matcher. | Copies of a request share one run on a host, whose clock began with the first. The matcher now counts only the part since its own attempt. | `MatchersBooks.AnExplanationsTimesNest*` |
| The checker took a drifting clock for an overfull call. | It allowed for rounding alone. It now allows the scenario's `clock_drift` too, and the tests with random faults no longer excuse that figure. | `OneCall.TheCheckerTakesNo*` |
| `ceiling.py matcher` could load two matchers. | Fast hosts form several shards. It now stops the second matcher. | none |
| The live page showed a cap in watts as lanes. | It ignored the status's `power`. | `test_the_live_page_shows_a_cap_on_power*` |

A lone replica that stalls still gives `NO_HOST`. A matcher's heartbeat does not tell hosts that hang from hosts that are absent, so that needs a new field in it.

## A newcomer's pass

A model followed the pages on HTTP services and servers, on real processes with a network namespace for each machine and without systemd. It killed, replaced and removed servers, lost two of three, and restored the only one.
The five steps for status and the live page were taken against `tariff demo`, in Chromium, and each gave what was wanted.

| the page said | what happened |
| --- | --- |
| Make a fleet for several machines from a new folder. | The host refused, since its own default folder had joined the first fleet. |
| This JSON request works with any kind of host. | The page's own fleet rejects it. |
| A silent service gives `RANKER_FAILED` or `NO_TIME`. | A lone one gives `NO_HOST`. |
| Stop a server, and retire its matcher. | For some seconds, `retire` says that it still runs. |
| After restoring the only voter's folder, repeat later changes. | Hosts also serve nothing until `tariff policy restore`. |
| Every change takes `--wait`. | `policy restore` does not. |
| The demo's gRPC port is 7447. | It has been 7449 since the demo got another coordinator. |

The pages now say so. `tariff machines list` also shows a server twice once it has been replaced and then revoked.
