# A host that stands for an HTTP service

## The problem

To put Tariff before an existing service took an adapter that spoke the gRPC ranker's protocol. Its author had to invent item ids, and carry the real answer in a field meant for something else.
Following the example gave 7.4 calls a request, at depths that the service did not have.

## The design

A service is a listwise scorer with one stage, so it gets whole depths and nothing between them. Its response is the answer's payload.

| question | chosen | rejected, and why |
| --- | --- | --- |
| How to call | From the host's loop, on the project's own streams and parser, with [a connection for each call](#a-connection-for-each-call). | libcurl on a thread for each lane: two thread switches a call, and it reads proxy settings from the environment, which could change the address. |
| An overdue call | It keeps its lane and is charged until the response comes, or for 10 s. | Freeing the lane after half a second, as for gRPC rankers: most servers go on working, so a slow replica would get more calls just when it is slow. |
| A 4xx | It is the answer, and counts as an empty list, so its speed teaches the host nothing about items, and a replica that alone gives them is found sick. No deeper call follows. | Calling it malformed, which carries only 512 bytes of text, so the service's body would be lost. |
| A JSON field | A streaming parser finds the place, and the value is spliced in. | Parsing and printing the body, which rewrites `1.10` and rounds long integers. |
| A path in the URL | Refused. | A prefix, which `..` would escape. One fixed path, which would change callers. |

The caller's own depth must not survive, or any caller could buy the dearest depth at the cheapest price. Frameworks disagree on which names are the same, so the host also removes a name that differs in case, in percent escapes, or in `_` for `-`.

A server that writes its head and body apart, with Nagle's algorithm on, waits for an acknowledgement between them. Python's `http.server` does. A proxy that connects anew for each request hides that, since Linux acknowledges at once on a new connection.
So the host asks for a quick acknowledgement whenever it has read only part of a response.

## A connection for each call

Each lane first kept one connection. If a service sent more than its `Content-Length`, and the rest came after the next request had left, the host read that as the next caller's response.
It takes a service that answers twice, or a body that holds a response, but then one user sees another's results.

| option | verdict |
| --- | --- |
| Drop a connection on which bytes come unasked, or after a response without a body. | That was the first design. It misses bytes that are later than the next request. |
| Wait before reusing a connection, or trust a service after many clean calls. | Both only narrow it: no wait is long enough, and the fault may come with one rare request. |
| Send a nonce, and demand it back. | Sound, but the service would have to change. |
| **A new connection for each call,** as stock nginx makes. | Sound, since no socket ever carries two callers' bytes. |

It also ended the race with a service that closes an idle connection, and so the rule for which calls may be repeated. The host closes with a reset once it has the whole response,
or `TIME_WAIT` would use up its ports at about 470 calls a second beyond loopback.

The price is the host's processor time, in microseconds an answer. These are three alternating runs of `bench/http-cost --connections 32`, at a load of about 35 on 32 cores:

| body | kept alive | a connection for each call |
| --- | --- | --- |
| 200 bytes | 41, 52, 50 | 93, 120, 108 |
| 8 KB | 78, 98, 88 | 158, 154, 148 |
| 200 KB | 791, 993, 926 | 1,004, 1,119, 1,069 |

Before a service that does no work, the 32 lanes carried about a quarter fewer small requests. Beside a ranking call of 5 ms, the extra time is about 1%.

## Requests that have no right form

- **`Options` for `options`.** To add a second object hides the caller's from a service that ignores case. To set the depth only in the caller's hides it from any other. To copy the object gives the latter options that it would have ignored.
  The host cannot know which service it has, so the request gets a 400.
- **No body for `--depth-field`.** It used to pass, and got the service's default depth under the first depth's name and price. A made-up body would change what a GET means, so this too gets a 400.

[The HTTP front](http-front.md#cost) has the host's processor time.
