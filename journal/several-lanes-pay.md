# Several lanes pay for a long call

## The problem

A lane may run 0.4 s of its allowance ahead. On a host of 64 lanes that may spend 2.5, that is 17 ms, so a whole stage of 30 ms [never started](bugs/many-lanes-served-nothing-under-a-cap.md).

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| One meter for the host | Every query of a meter assumes one run at a time, and the pacers, headroom and debts all rest on that. It would change every host's timing to mend a few. |
| Give the allowance to fewer lanes | Each change of a sublease would move allowance between lanes, and a rise must wait for the fall to be paid. A lane that opens has accrued nothing. |
| Charge a call to several lanes' meters (chosen) | No allowance moves, and a call that fits one lane easily runs as before. |

## Why the limit holds

A call of length `L` has `m` payers. Each shows beforehand that it has room for a run of `L / m` from the call's start, and afterwards records one that ends with the call.
So no window holds more of the real call than the payers had room for, or than they recorded. The payers stay idle, since a meter knows nothing of a running call.
Together they may pay for a call sooner than it ends, so its end is checked against the lease by itself.

A call gets enough payers to take at most a third of each one's lead. It gets fewer if that would leave too few lanes for the calls that spend the allowance, but never fewer than it needs.
Optional calls leave idle the payers of a baseline. At first they did not, and an independent, model-run check saw 11 of 129 short requests refused behind a deep call.

## Results

On real processes, the hosts above refused none of 229 requests, where they had refused all. In simulated overload, hosts of 4 to 128 lanes with stages of 10 to 70 ms spent from 0.79 to 1.05 of their allowance in their highest second.

We had expected trouble where many hosts each get a sliver. Matchers already give a cap to a crew that is sized by a baseline's length, and five simulated fleets of up to 80 hosts refused nothing after their first second.
