# One caller must not hurt another

## The problem

A gateway is one thread, and its loop read up to a megabyte from every ready socket, up to eight times, before it woke its role.
Thirty connections that sent small requests as fast as they could left a bystander with no answer at all. Each connection could
hold 64 MiB, so thirty with unfinished uploads took 1.5 GB. libnghttp2 sent a caller away after a thousand cancels.

`bench/forwarding/neighbours.py` measures a bystander's 200 calls a second beside such callers. [A table](earlier-figures.md#beside-other-callers)
has the result. In runs that alternated with those, 0.1.0 answered none of the calls beside flooders, read or unread, and 9 to 20% beside the
uploads. With 15,000 connections closing, its p99 was 18 to 45 ms.

## Time

The steps, each on top of the last, with thirty flooders. They are single runs, the first three on a machine at a load of 90.

| the loop | bystander's p50 | p99 |
| --- | --- | --- |
| reads a megabyte from each | no answers | |
| stops reading at a quantum of time, and serves a caller that used it up after those that did not (as fq_codel does) | 8 ms | 142 ms |
| hands a caller's bytes over in slices, and keeps the rest | 72 ms | 140 ms |
| and reads on after the kept bytes, so that a flooder cannot pass for light | 3.3 ms | 148 ms |
| and lets slices grow only early in the quantum: **chosen** | 2.4 ms | 24 ms |

The second row flatters: its flooders had not acknowledged the settings, so flow control held them back.
The p99 is the moment when all thirty start: each is light until it has had one turn.

Each rank is an epoll inside the main one. The kernel then keeps the rotation, and 15,000 descriptors that wait to be closed are not
named again on every turn, as they were with a queue of our own. Peers' links are never demoted: a role must have read them before it judges
silence. They share 4 ms a look, beyond one read each. Looking again after a stall is limited by processor time, which a flood uses up and a stall does not.

## Memory

| option | verdict |
| --- | --- |
| Watch the resident size | Not built. It lags behind what is freed, and does not say who holds it. |
| Stop reading, by flow control | Not built. Unfinished uploads never drain, so whoever came first would keep the memory. |
| Dynamic thresholds for everything | The same fault: twenty connections that each take half of what is free, and stall, leave none. |
| Dynamic thresholds for requests in flight, which deadlines drain, and eviction from the largest holder for buffers | **Chosen.** |

Eviction ends calls and not connections, because a proxy carries many callers on one.

Wrong guesses:

- **Halving each holder once, largest first, is enough.** With one holder far over the cap it went on to the bystander. The largest is now chosen afresh each time.
- **A connection takes 32 KiB.** It takes 17 in plaintext and 44 with TLS.

## The local proxy

A stock Node client (grpc-js) made 100 calls a second for 4 s, and its gateway was paused for 2 s. Directly, 197 of 381 calls missed their deadline. Through
`tariff proxy`, all 385 were answered, the slowest in 167 ms. The proxy is a role behind the gateway's own gRPC front, so it has no HTTP/2 code, and it uses
only the library's public interface. That is why it cannot pass a provisional answer or a cancel on.
