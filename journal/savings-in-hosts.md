# Savings in hosts

The README gave shares of the optimum, such as 0.996 against a fixed depth's 0.58. Nobody buys those, so the results now open with hosts saved at equal worth.

**Method.** A rival runs on 100 hosts, and Tariff on five sizes of the same fleet. Its worth is concave in hosts, so a straight line between two sizes overstates what it needs.
The former table stopped at 40 hosts, and could only say "under 40%" against `fixed`. A fleet of 20 closes that end, although its baselines no longer fit. These are seed 201's worths above the baseline, simulated at b36ad3ce:

| scenario | Tariff on 20, 40, 60, 80 and 100 hosts | `fixed` | `dcaf` | `simple` |
| --- | --- | --- | --- | --- |
| `steady` | 0.02, 2.66, 3.46, 3.97, 4.34 | 2.59 | 3.90 | 4.34 |
| `budget_cut` | -0.45, 2.09, 3.05, 3.61, 4.00 | 2.18 | 3.59 | 3.98 |
| `region_loss` | -0.46, 1.87, 2.80, 3.37, 3.78 | 1.99 | 3.28 | 3.69 |

**What it shows.** Nearly all of the saving comes from having a live price at all. The three tiers save 0 to 4 hosts more than `simple` does, so the README shows that row too.
The large figures follow from Fennel's made-up spread of values and gains. A service whose requests are more alike would save less.

**Left out.** `uneven` has classes of one and four hosts, which do not scale to whole numbers. Curves for the rivals would have doubled the runs, and the table needs only their one point.
