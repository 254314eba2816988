# Tariff against nginx, before the same replicas

## The question

A team with an HTTP service can already vary depth in nginx. What does Tariff add, and how many machines is that?

## The comparison

`bench/against_nginx.py` runs real processes, with five replicas of two lanes that sleep for 8, 26 or 98 ms, at qualities of 1, 1.3 and 1.5. The deadline is 300 ms. Values and costs are log-normal.
The load swings twice from 125 to 750 requests a second, and one replica is killed at the first peak. Worth is value times quality over the answers in time, so the first depth for all gives 1.

nginx uses `least_conn`, and picks a depth by its count of open requests. Its best of five pairs of limits, on another seed, is used. It does not look at values. Tariff has its defaults and `one_call`.
Each cell has three seeds, run in turn at a load of about 30 on 32 cores.

| in front | a swing every 15 s | every 6 s | late, and failed |
| --- | --- | --- | --- |
| nginx, always the first depth | 1.000 | 1.000 | none |
| nginx, always the second (one run) | 0.456 | 0.556 | 57 to 61% late, 2 to 4% failed |
| nginx, by queue length | 1.173, 1.158, 1.165 | 1.165, 1.159, 1.157 | 2 late of 46,000 |
| Tariff | 1.217, 1.206, 1.199 | 1.199, 1.171, 1.178 | none |
| Tariff with `host_budget = 1` | 1.257, 1.235, 1.238 | 1.224, 1.235, 1.217 | none |

To reach Tariff's worth on the first seed, nginx needed six replicas, and seven against `host_budget = 1`. So Tariff saves one replica in six, or two in seven, not counting its own processes.

## What it shows, and wrong guesses

- I expected a wide lead. But depth by queue length keeps every lane busy, and by default Tariff leaves a tenth of them idle. That tenth costs it about 0.035, nearly as much as its lead.
- The lead shrinks as swings quicken. An earlier run at 6 s lost, with 1.152 against 1.163, on the seed that later gave 1.199. I did not trace that.
- nginx's limits lie beside a cliff: the next pair that was tried made 3% of answers late.
- With nginx's default `max_fails`, timeouts benched sound replicas, and its best limits gave 0.965. The comparison sets it to 0.

No router or server of either side was killed.

## Again, on an overloaded machine

At cf1c30d6, with a load of 76 to 99 on 32 cores, Tariff got 1.180, 1.171 and 1.132, against nginx's 1.167, 1.153 and 1.155. Its third run had 61 answers late and 423 failed.
With `host_budget = 1` it got 1.226, 1.195 and 1.179, with 0, 50 and 39 late or failed. nginx had 0, 5 and 1.

It was the load. At ee3c3617 on an idle machine, with all contenders side by side on cores of their own, Tariff failed nothing in 20 runs, and [led as before](../docs/results.md#against-nginx).
