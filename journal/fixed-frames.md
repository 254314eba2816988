# Fixed frames for the request path

## The problem

A request costs about 60 µs across caller, routers and host, and its decisions take 0.2. The profile is flat: protobuf takes 11 µs, allocation 6, and bookkeeping for each message 19.
A million requests a second on one machine leaves 2 µs for the caller, 6 for the routers and 5.5 for the host. No tuning of the present messages reaches that, so the path is to be rebuilt in five steps.
This entry is step 1: the types, in [src/tariff/frame](../src/tariff/frame/README.md), and how the roles moved to them. [Where the time goes](where-the-time-goes.md) has what that gave on real processes.

## Options

| option | why it lost |
| --- | --- |
| Protobuf, with arenas or reused messages | Messages are already reused (`mesh/spares.h`), and that is the "protobuf" row below. Each hop still decodes and encodes every varint. |
| FlatBuffers or Cap'n Proto | Not measured. Both read in place, but a router changes a frame, and would build it again through a builder. Both need a verifier pass and a code generator, for eight small structs. |
| Packed structs, cast from the buffer | The fastest, but a `bool` or an enum from a socket is then undefined behaviour, roles lose `Duration` and `optional`, and lists of any length need hand-written offsets in each frame. |
| A parser and a writer by hand for each frame | Each field is then named four times, and a forgotten one is silently zero. |
| **One list of fields for each struct, from which templates derive the codec** | Chosen. `Layout.LeavesOutNoMember` fails if a struct has a member that its list lacks. |

Smaller choices, of which the first three reverse our first design:

- **A bid owns its lists.** They were views, to keep `Work` small. But every role edits gains and costs, and would have needed a second, owning type. An inline list is only touched as far as it is used.
- **One `Reply`,** with optional parts. Three kinds of reply, with `Ack` and `HostLoad` as frames of their own, saved 30 bytes, but each role would have had five handlers and an order to keep among them. A reply may leave its load out instead.
- **Tails are parsed,** into a pointer that is null on most requests. As bytes, each router that adds to an explanation would have had to know how protocol buffers merge.
- **No opaque inner frame for the answer.** Parsing takes the same time whatever the lists hold, and the matcher and gateway read the depth, host and quality anyway. Each hop checks the frame, so damage closes the link that brought it.
- **A large payload has a shared owner,** so keeping a frame copies none of it. A small one is copied into the request's own block.
- **Pooled blocks, and no slot table.** A stack of freed blocks for each thread gave no allocation with no change to the dispatcher. Ids already lie in pages.

## What it gains by itself

This was measured on the first design, whose benchmark is at ca5330c5. `tariff-bench --benchmark_filter=HopAs` parses a work and its answer, changes their ids, keeps the work, and writes both. The work has 25 depths and three features.
Instructions are from callgrind. Times are the range of two runs of each on a fully loaded machine, so they show only the size of the gap.

| | bytes, with 10 items | instructions, 10 items | 100 items | ns, 10 items |
| --- | --- | --- | --- | --- |
| protobuf, with reused messages | 345 | 8,500 | 10,400 | 1,010 to 1,180 |
| frames | 481 | 2,000 | 2,100 | 170 to 230 |

So a hop saves about 0.9 µs with warm caches, and pays 0.1 for the 136 more bytes through TLS, at 0.8 µs a kilobyte. The profile of a real router charges protobuf 3 µs, so cold caches should widen the gain.

A wrong guess: that checking texts for UTF-8 would be free. Protobuf's own check took a quarter of the instructions, for three short names. Boost's inline decoder took the total from about 2,400 to 2,000.
The check stays, since a host's name that is not UTF-8 would make a stock gRPC client fail to parse the whole response.

## How the roles moved

Any change to the timing of a simulated run re-rolls [a few dozen fault tests](withheld-majorities.md). So the move was made to change no decision, and its proof was that nine scenarios gave the same records and grants, to the bit.
They cover products, handoffs, warm hosts, caps, shared calls, learning, random faults and batching. Comparing them takes one processor-minute, where all simulations take about a hundred.

First came a seam: networks and roles took frames, and a default turned them into the old messages and back. Host, matcher and gateway then moved side by side, each within 20 minutes, and no fault test was touched.
Tests that talk to a whole role still do so in messages, through `frame/messages.h`.

## The library's frames

| option | why it lost |
| --- | --- |
| A second port, with the nodes' framing | It loses the one address, proxies, drains and the front's cap on memory. |
| A new gRPC method | Callers are built into other people's programs. A new one would fail against an old gateway, and each later layout would need another method. |
| Many frames in one gRPC message | HTTP/2 already costs once a write. A message adds five bytes and one call. |
| **The same stream** | Chosen. No protocol buffer begins with a zero byte, so that marks a frame. The library sends frames once a pulse has named its own layout, and otherwise uses the public API. |

## Nodes of 0.5.0

We meant to keep no second protocol, with new routers started beside the old. That is not done. A link sends messages to a peer whose notice names no layout, so a fleet still upgrades one node at a time.
It costs `frame/messages.cc`, about 30 lines in the links, and the old fields of `link.proto`. No role knows of it.

Refusing old peers needs more than deleting those. Hosts choose among a region's matchers by hashing, and take their versions and subleases from them, so two protocols in one region are two half fleets under one budget. Nobody has tried that.

## A bug that the move uncovered

A link counted its unsent bytes only when it was next written. A large payload used to be sent early, which hid that. A stream that has just filled its socket now tells its handler at once.
