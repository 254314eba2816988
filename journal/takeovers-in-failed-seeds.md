# Takeovers in failed seeds

    tariff lab simulate scenarios/fleets --seeds 1100000..1100299 --no-scoring

With 0.5.0, 42 of these fail the checker, all by refusals. The aim is at most 15. All figures are simulated.
A model read the events of 40, and followed refused requests of 22 message by message. Each seed counts under its main cause, and the others rest on that reading alone.

| cause | seeds, less 1100000 | count |
| --- | --- | --- |
| The only room is 45 to 50 ms away under a deadline of 60, so any stall refuses. | 013 021 045 053 069 093 109 117 141 213 253 261 285 | 13 |
| Processor time is short, or was a second before. | 027 079 083 142 147 163 165 221 255 259 | 10 |
| Under a cap, what is left after stranded floors barely carries the baselines, or no planner admits hosts. | 020 062 137 144 157 162 175 206 207 | 9 |
| Work waits at hosts that have no sublease. | 030 032 037 043 179 | 5 |
| **A router dies during a last try, and the refusal says `RANKER_FAILED`.** | 195 268 275 | 3 |
| A caller's gateway stops, and so has the next that it tries. | 033 122 | 2 |

The first and third rows need another design: [copies of such requests lost before](silence.md#requests-with-one-chance), and [floors cannot be lent](limits-of-floors.md). They alone are over the aim.

## Hosts that wait for a sublease: built, and taken out

A host that has lost its matcher goes on offering its last allowance for 0.24 s, so that work can queue for its next sublease. It looks idle meanwhile, and draws requests that other hosts have room for.
We had it state a wait, which makes its matcher crowded. Gateways then prefer any other, and still come if there is none. Seeds 030, 043 and 179 passed with that, and failed with only it switched off.

Three regions each lost a matcher and some hosts while the store was down:

| refused | seed 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 27 | 32 | 28 | 32 | 0 | 23 | 840 | 852 |
| it repeats the wait in beats of its own | 1 | 2 | 0 | 1 | 0 | 0 | 830 | 851 |
| it states the wait in what it sends anyway | 2 | 3 | 1 | 1 | 0 | 1 | 839 | 852 |

We did not trace the last two seeds. Each of four variants failed one of the 775 fault tests, so none is in the product. Three of those failures showed an older weakness, which that test escapes by its timing.

| variant | fails | why |
| --- | --- | --- |
| extra beats | `SilentCell.NotEvenBaselinesPass*` | Hosts go to their second matcher, and move home during a restore. A planner that is in doubt after a restore only renews, so the empty matcher keeps a quarter of the cap. |
| no extra beats | `Subleases.HostsDoNotLeaveAMatcher*`, by one refusal | Two waiting hosts count as the request's casualties, so no third is tried. |
| that, and a waiting host is no casualty | `Heirs.HostsThatAreCutOffWithTheStandby*`, by 17 | A crew grows on a floor of 1.7 lanes, and the move idles 0.3 that baselines need. |
| that, and a move leaves baselines 1.3 times their mean | `Subleases.HostsDoNotLeaveAMatcher*` | Not traced. |

The third variant is the parent of the commit "Take out the hosts' stated wait for a sublease". It is worth finishing once those weaknesses are mended.

## A router's count is no verdict

A router's count of casualties takes in hosts that are only slow, and the last try. If that router dies, its caller cannot know how they fared. It still tries no more hosts, but no longer blames the ranker.

## A matcher that is gathering its hosts

A gateway preferred a region that was too far to be of use to a matcher at home that had only half of its hosts back. It now avoids that matcher only for an overflow.
Its test refuses 86 without this and none with it. We built it for seed 053, and were wrong: there no matcher had any host for 0.2 s.

## New seeds

With these two changes, at 1c2939c6, **47 of 1300000..1300299 fail,** so the count shows no gain. We did not play all of those with 0.5.0. One run refuses with `RANKER_FAILED`, where five of the first 300 did.
The four with most refusals without cause fail with 0.5.0 too. Seed 1300016 has 37,876 such refusals for 20,133, and 1300121 has 2,017 for 11,647. Neither is traced.
