# A host that stands for an HTTP service

## The problem

To put Tariff before an existing service took an adapter that spoke the gRPC ranker's protocol. Its author had to invent item ids, and carry the real answer in a field meant for something else.
Following the example gave 7.4 calls a request, at depths that the service did not have.

## The design

A service is a listwise scorer with one stage, so it gets whole depths and nothing between them. Its response is the answer's payload.

| question | chosen | rejected, and why |
| --- | --- | --- |
| How to call | From the host's loop, on the project's own streams and parser, with a connection for each lane. | libcurl on a thread for each lane: two thread switches a call, and it reads proxy settings from the environment, which could change the address. |
| An overdue call | It keeps its lane and is charged until the response comes, or for 10 s. | Freeing the lane after half a second, as for gRPC rankers: most servers go on working, so a slow replica would get more calls just when it is slow. |
| A 4xx | It is the answer, and counts as an empty list, so its speed teaches the host nothing about items, and a replica that alone gives them is found sick. No deeper call follows. | Calling it malformed, which carries only 512 bytes of text, so the service's body would be lost. |
| A JSON field | A streaming parser finds the place, and the value is spliced in. | Parsing and printing the body, which rewrites `1.10` and rounds long integers. |
| A path in the URL | Refused. | A prefix, which `..` would escape. One fixed path, which would change callers. |

The caller's own depth must not survive, or any caller could buy the dearest depth at the cheapest price. Frameworks disagree on which names are the same, so the host also removes a name that differs in case, in percent escapes, or in `_` for `-`.

A server that writes its head and body apart, with Nagle's algorithm on, waits for an acknowledgement between them. Python's `http.server` does. A proxy that connects anew for each request hides that, since Linux acknowledges at once on a new connection.
So the host asks for a quick acknowledgement whenever it has read only part of a response.

[The HTTP front](http-front.md#cost) has the host's processor time.
