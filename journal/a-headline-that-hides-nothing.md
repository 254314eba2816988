# A headline that hides nothing

A model-run trial of `tariff demo` in a browser found five cases in which status and the live page said less than the coordinator knew, or something false.

| case | cause | choice | what lost |
| --- | --- | --- | --- |
| Two regions were dead, and the headline named only the two that refused. | The first finding ended the judgement. | Traffic sets the health, and every finding about nodes is appended to it. | |
| Regions without a standby were a green "Serving". | A dead matcher is forgotten once its hosts have moved. | Any region with one matcher is named. It is *impaired* only if this coordinator has heard two there at once. | Always impaired: a fleet that means to have one matcher would never be green. Keeping the dead matcher as a laggard: every replaced pod would be listed. |
| Each product showed 0 refusals, beside a total of 822 a second. | The client library counts its own refusals without a product. | Each gateway report's total, less its products' sums, is `unassigned_refusals`. While there are any, products show a lower bound or `?`. A lone product has them all. | Counting by product in the library would be exact, but not for older libraries, so `?` is needed anyway. |
| The page showed no cap or staged change. | Status had no caps, and the page did not read its rollouts. | Both are in the banner, and caps in `tariff status`. | |
| A dead region fell from version 54 to "53 when last heard". | `version_in_force` allows for matchers that were never heard, so it falls to the oldest gateway's last report. | `version_last_heard` is a separate figure, used only for display. | Keeping `version_in_force` from falling: `--wait` relies on its caution. |

What is left: a coordinator that restarts forgets that a region had a standby, and then names the region without turning yellow.

Status also showed "23 when last heard" beside a cut of version 17 that was "not yet in force". We took it for a race, but it happens whenever a region loses one matcher, takes a change, and then falls silent.
The census goes on counting the first matcher, which never confirmed the change. That is excused only while all of the region's hosts are heard, so `version_in_force` falls back. The caution is right, since the matcher may only be cut off.
The words were not, and now say "not confirmed by every node".
