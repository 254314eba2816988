# Checking a replica before a call

## The problem

A host learned where its service was, and that it was ready, once, and doubted both only when a connection failed. But a replica can restart between two calls, or behind a master that keeps its socket, and a name can move while something else listens at the old address. Callers then got [a loading replica's answers](bugs/a-restarted-replica-served-while-it-loaded.md), or [another service's](bugs/a-host-kept-its-services-old-address.md).

## The options

These were weighed by reading, and only the last was built.

| option | verdict |
| --- | --- |
| Probe after a broken call too. | It misses a restart that falls between calls. It is kept as a part. |
| Probe every 100 ms. | A script starts in less, and then serves up to a period's calls while it loads. |
| Hold an idle connection, and watch it close. | A server of one thread would serve nobody else, and others close idle connections by themselves. |
| Ask for the health path on each call's own connection. | It even names the right worker. But it doubles the service's requests, some health paths ask a database, and a server may close after one response without saying so. |
| **Let both facts expire, and have a call wait for fresh ones.** | It costs nothing while the fleet is idle, and one probe serves all lanes. |

A probe's success lasts ten times as long as the quickest probe took, and 5 ms at least. So probes take about a tenth of one worker's time at most. If that comes to 200 ms or more, the probe is slow enough to hurt a request, and is repeated ahead of need.

A call may wait in a master's backlog for a new worker. With probes only before calls, five kills of a worker under load still gave 2 loading answers of 298. So an answer that comes later than expected waits for a fresh probe too, and is dropped if that is answered with an error. Thirty more kills then gave 1 of about 1,400. To do so for every answer would double the probes, and lose the calls of a service that fails its health path as it drains.

That still lost a [draining service's](bugs/a-draining-service-lost-its-responses.md) slower calls. A backlog is served in order, so a call that outlasts a success is now followed by a probe. If that is answered within about 10 ms, with any status, the call waited for no new worker, and needs no probe afterwards.
A probe only once the call is overdue would be cheaper, but would miss every restart that is shorter than a call. To ask the kernel whether the call was accepted would work only on one machine, and not through a proxy.

A look-up lasts 100 ms. A call waits for the next for 20 ms at most, and not at all while the name server is slower than that. A look-up that fails changes nothing.

On the host's own machine, the kernel also says which socket listens, and whose it is. That lasts 1 ms. A new socket is probed anew, and one of a user who is not trusted gets no call.

## What it cannot see

- A restart on another machine, or behind a master, that is complete within one success's life.
- A call that waited in a master's backlog for a new worker, if it still ended as soon as expected, or the restart took under about 15 ms.
- Whether a service with no worker to spare drains or has restarted. Its delayed response is dropped.
- One loading worker among several behind one port, if the probe reaches another.
