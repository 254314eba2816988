# Gateways speak HTTP

## The problem

A team with an HTTP ranking service had to move every caller to gRPC. JSON got a 415, and Debian 12's nginx could not even connect, since it offers only TLS 1.2 upstream.

## The parser

| option | for | against |
| --- | --- | --- |
| http-parser 2.9, which the metrics pages used | already linked | Its authors have archived it. It gives a header in pieces. |
| llhttp, its successor | kept up | Debian 12 has no C library of it. |
| a whole server, such as libmicrohttpd | less code here | Its own loop and TLS, so each request would cross threads, and certificates would be renewed and revoked in two ways. |
| **Boost.Beast's `basic_parser`** | kept up; Boost's headers were already needed; whole fields, and no allocation | It wants the head in one piece. |

The metrics pages moved to it too, so there is one parser, and one library less to load. It takes under 3% of a gateway's time (`perf`, 200-byte bodies).

Beast is lenient in three places that matter to a proxy, so the reader is stricter. It takes a request with an unknown `Transfer-Encoding` to have no body, which would make the body the next request.
It joins folded headers. And it reports trailers as fields, which would let one follow the checks.

## What travels to the host

A request could have been a new protobuf message of method, path and headers. It is instead the HTTP text in `payload`, without the headers of one hop. That needed no change to the roles, the frames or the API,
and a gRPC caller can send the same. The host must then trust nothing in it, which it could not anyway. So both ends parse what they take, and write the framing anew. A fuzzer checks that a service gets exactly one request, with its own `Host` and depth.

## Smaller choices

- **A connection is one link,** with one request open. A link for each request, as unary gRPC has, would make and drop the gateway's record of a stream each time.
- **No timer for each request.** A connection's one timer looks at least every 10 s.
- **A request with no value** gets the mean of what HTTP callers state. Doing that in the role would also count gRPC callers, but their API cannot tell no value from 0, and 0 already means "baseline only".
- **The deadline counts from a request's last byte.** From its first, a distant caller's large upload would be refused for a delay that it can see and Tariff cannot cure.
- **A cut-off gateway hangs up on a proxy.** A 503 would need `proxy_next_upstream http_503`, and nginx would then also retry every refusal in an overload, with a new deadline, and bench sound gateways.
- **A caller that closes its sending side gets its response.** TCP shows that just as it shows a caller that has left, whose request should be cancelled. So the gateway sends `HTTP/1.1 `, with which every response begins.
  A caller that has left answers with a reset. An interim `100` would do as well, but not for HTTP/1.0.
- **Long JSON is converted on the side thread,** since protobuf's converter is slow enough to make other requests late.
- **TLS 1.2 is only for listeners that speak HTTP,** with ECDHE and AEAD ciphers and no renegotiation. It cannot change keys, so such a connection keeps one for life.

## Cost

`bench/http-cost`, in microseconds of processor time an answer, on four cores of a machine with a load of 40 on 32. So only the ratios mean much. Both proxies keep connections alive.

| body each way | connections | nginx | gateway | matchers | host |
| --- | --- | --- | --- | --- | --- |
| 200 bytes | 32 | 19.0 | 22.7 | 14.4 | 34.8 |
| | 128, two runs | 27.9, 25.0 | 25.5, 26.6 | 12.6, 13.0 | 38.9, 40.3 |
| 8 KB | 32 | 24.8 | 44.9 | 49.3 | 68.7 |
| | 128, two runs | 35.3, 34.4 | 53.0, 52.6 | 50.6, 49.9 | 74.8, 72.9 |
| 200 KB | 32 | 185 | 563 | 602 | 759 |
| | 128, two runs | 235, 217 | 876, 1,058 | 807, 677 | 870, 783 |

In the last row the fleet was overloaded, and refused two thirds of the requests or more. Their cost is counted against the answers.

After the roles moved to fixed frames, three runs at 32 connections gave much the same. At 200 bytes nginx took 23 to 26, the gateway 26 to 32 and the matchers 15 to 18. The HTTP link still builds a protobuf request, which the gateway converts.

**The goal was a gateway and a matcher together at nginx's cost, and it is missed:** they take 1.4 to 2 times as much for small bodies, and about six times for large ones. With small bodies the gateway's profile is flat, and a third of it is the kernel.
With large ones, 30% is encryption, 17% copies and 32% the kernel. An answer is decrypted and encrypted again at each hop. Running the two roles in one thread would save a hop, and sealing long answers from end to end, as requests are, would save the matcher's share of that.
