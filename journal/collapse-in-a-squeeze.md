# Why a squeezed fleet refuses so much

[The stricter checker](charging-refusals.md) fails a fleet that serves almost nothing while its machines keep three tenths of the processor time that they use. We found two causes, and mended neither.
Each figure is one simulated run, on a fleet of `scenarios/fleets` whose machines are all squeezed for 3 or 4 s. Runs near a collapse differ widely: one case refused 2,918 and 7,638 on two commits.

## Resends deepen the first half second

Every hop takes its slow peers for failed ones. In one run, gateways sent 2,174 copies beside 1,133 first attempts in half a second. Each node may resend a burst of 200, and pressure rises too late to stop that.

| refused | `one_cell`, 0.09 cores | `divided_budget`, 0.068 | `small_regions`, 0.054 | `two_wide_regions`, 0.081 |
| --- | --- | --- | --- | --- |
| as it is | 483 | 1,630 | 1,263 | 7,638 |
| the library sends no copy of an open attempt | 312 | 1,825 | 1,246 | 2,064 |
| gateways send none | 287 | 1,096 | 1,340 | 5,146 |
| matchers send none | 300 | 1,107 | 1,229 | 3,941 |
| nobody does | 53 | 232 | 614 | 2,424 |
| none while most of the last few requests took 1.5 pulses to be read | 299 | 1,074 | 1,186 | 5,513 |
| the same at 2 pulses, once that has lasted a patience | 421 | 1,711 | 1,295 | 2,614 |

So most of the gain needs all three hops to hold back, and at once. Our two signals came too late for that. We kept neither, since they also deny copies where machines only stall, and we had not measured that cost.
A process's own wait for a core may be an earlier signal. `*ResendsMultiply*` is expected to fail.

## A severe squeeze collapses

These fleets are small enough that a region's hosts share one matcher. In the collapse that matcher handles more beats than requests. Hosts move between it and its standby, and hosts and gateways dial further matchers.
We took that churn for the cause. That was wrong:

| served after the first second | `two_wide_regions`, 0.054 cores | `four_regions`, 0.045 | `many_cells`, 0.036 |
| --- | --- | --- | --- |
| owed | 36% | 18% | 18% |
| as it is | 0.5% | 3.3% | 0.2% |
| handshakes cost nothing | 6.7% | 2.8% | 1.0% |
| no resends at all | 2.8% | 4.4% | |
| a gateway that lags dials no more matchers, and hosts ask after their matcher only at a missed beat | 9.7% | 5.5% | 1.5% |
| nothing goes abroad, and callers shed by their own region's pressure | 3.1% | 1.0% | 0% |
| the last two, and no standby takes work | 5.6% | 9.5% | 6.9% |

With the standby left out, and no further dialling or asking, four milder squeezes all refused more. So our best guess is that the one matcher's machine is the limit, and that a region must spread its hosts over more matchers when that one is starved.
`*ASevereShortageOnMany*` is expected to fail.

## Two smaller attempts

- A gateway sent no first attempts to a region whose matchers had stated a lag of over a pulse in the last 3 s. The first half of `*RequestsAreSentToARegion*` then held on its 40 seeds.
  But it also holds on the first 12 without that, and four other shortages showed no difference, so we could not tell the gain from chance.
- A matcher that lags, and whose hosts are well below their limit, did not name the hard limit. Falsely named refusals fell from 6, 3 and 2 to 2, 2 and 0 in seeds 731059, 731131 and 731039, with other commits between. We did not trace the rest, and did not keep it.
