# Unary calls past a gateway's limit

## The problem

At twice its limit, a gateway on one core answered a quarter of that limit or less, and some calls late. The aim is 90%, and none late.

All figures are single runs of `bench/forwarding/ceiling.py gateway:unary --rates`, built with Clang, on a shared virtual machine whose speed wanders by a fifth. The limit was about 100,000 calls a second, at 8.8 µs each.
By what was left for answers, refusing a call took about 4 µs, and at 200,000 the gateway no longer kept up. In such a state `ss` showed 3 MB in each sender's socket, behind 0.4 MB in the gateway's. A plain call has no stamp, so the gateway
can only guess how long it has lain there.

## What changed

1. While it sheds, and for a second after, a gateway refuses a plain call that has waited for 0.25 to 0.45 of its time, by value. That is the library's own rule. Pressure alone refused half only at a delay of 0.7 deadlines.
2. Calls that are refused as they are read are written and freed after each TLS record, not after the turn. By the same reckoning one then took 3.5 to 3.9 µs, which is within the noise.
3. After a socket has been full for 50 ms, finding it empty in the middle of a TLS record does not reset its age.

| offered, thousands a second | answered in time, before | after 1 and 2 | late, before | after |
| --- | --- | --- | --- | --- |
| 143 | 66; 60 | 54 | 0; 0 | 0 |
| 196 to 207 | 3; 0 | 49; 60 | 484; 18,905 | 0; 0 |

With half a core, 1 and 2 still left 5,692 late in one of five runs at three to four times the limit, where the callers' own cores were nine tenths busy. With 3, four runs had none, which is too few to show its gain.
Three of those were on a whole core in a slower spell, and answered 29, 16 and 0 thousand of 186, 190 and 199. In a still slower one, at 12 µs a call, none of 175 thousand was answered, and none late.

## The limit

If refusing costs a share *r* of serving, goodput at twice the limit is (1 − 2*r*) / (1 − *r*). Here *r* is about 0.4, and 90% needs 0.09, which is 0.8 µs. libnghttp2, TLS and the kernel take 2 µs of a refusal.
From 1 / *r* times the limit, calls time out unanswered.

| not built | why |
| --- | --- |
| Stop reading some connections, or close them. | That would reach 90%, but blind to value. With the benchmark's values, the best quarter of the calls holds 63% of the worth, and a random 45% holds 45%. |
| A low limit on concurrent streams. | Calls then queue in the client, first in and first out, so all arrive stale. |
| Our own HTTP/2 framing. | By estimate it reaches 80%, and it is not code to own. |
