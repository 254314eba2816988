# Fixed frames for the request path

## The problem

A request costs about 60 µs across caller, routers and host, and its decisions take 0.2. The profile is flat: protobuf takes 11 µs, allocation 6, and bookkeeping for each message 19.
A million requests a second on one machine leaves 2 µs for the caller, 6 for the routers and 5.5 for the host. No tuning of the present messages reaches that, so the path is to be rebuilt in five steps.
This entry is the first part of step 1: the types, in [src/tariff/frame](../src/tariff/frame/README.md). No link carries them yet.

## Options

| option | why it lost |
| --- | --- |
| Protobuf, with arenas or reused messages | Messages are already reused (`mesh/spares.h`), and that is the "protobuf" row below. Each hop still decodes and encodes every varint. |
| FlatBuffers or Cap'n Proto | Not measured. Both read in place, but a router changes a frame, and would build it again through a builder. Both need a verifier pass and a code generator, for eight small structs. |
| Packed structs, cast from the buffer | The fastest, but a `bool` or an enum from a socket is then undefined behaviour, roles lose `Duration` and `optional`, and lists of any length need hand-written offsets in each frame. |
| A parser and a writer by hand for each frame | Each field is then named four times, and a forgotten one is silently zero. |
| **One list of fields for each struct, from which templates derive the codec** | Chosen. `Layout.LeavesOutNoMember` fails if a struct has a member that its list lacks. |

Smaller choices:

- **Views, not inline arrays.** A `Work` with room for 64 gains, 64 heads and 64 later worths would be over 900 bytes to clear and copy. A view of an unused list costs one byte on the wire.
- **No opaque inner frame for the answer.** We expected routers to need one, to pass answers on unread. But parsing takes the same time whatever the lists hold, and the matcher and gateway read the depth, host and quality anyway. Each hop checks the frame, so damage closes the link that brought it.
- **Handoffs, warm hosts and tenants have sections, not places in the tail.** In the fleets that use them they are on most requests. Learning, explanations and a handoff's second leg are rare, and stay protobuf.
- **Three kinds of reply.** In overload most replies are refusals, and one takes 42 bytes.
- **`Ack` and `HostLoad` are frames of their own,** so that step 2 can send them once a write. A sublease should become a message of the link in the same way, and has no place in `Work`.

## What it gains by itself

`tariff-bench --benchmark_filter=HopAs` parses a work and its answer, changes their ids, keeps the work, and writes both. The work has 25 depths and three features.
Instructions are from callgrind. Times are the range of two runs of each on a fully loaded machine, so they show only the size of the gap.

| | bytes, with 10 items | instructions, 10 items | 100 items | ns, 10 items |
| --- | --- | --- | --- | --- |
| protobuf, with reused messages | 345 | 8,500 | 10,400 | 1,010 to 1,180 |
| frames | 481 | 2,000 | 2,100 | 170 to 230 |

So a hop saves about 0.9 µs with warm caches, and pays 0.1 for the 136 more bytes through TLS, at 0.8 µs a kilobyte. The profile of a real router charges protobuf 3 µs, so cold caches should widen the gain. That is not measured yet.

An answer has since gained four bytes.

A wrong guess: that checking texts for UTF-8 would be free. Protobuf's own check took a quarter of the instructions, for three short names. Boost's inline decoder took the total from about 2,400 to 2,000.
The check stays, since a host's name that is not UTF-8 would make a stock gRPC client fail to parse the whole response.

## The order from here

The roles can move one at a time, and side by side, once there is a seam.

1. **The seam.** `Network` gets a `Send` for each frame, and `Role` an `On` for each. `FrameLink` and the simulator's packets carry the bodies. A role that has not moved gets a default that converts to and from `wire::Work` and `wire::Reply`:
   whatever has no place in a frame goes in its tail, so nothing is lost. Send `Ack` and `HostLoad` ahead of *every* reply at first. The simulator's runs then stay the same to the bit, which is the cheapest proof that the move changed nothing.
2. **The host** (`host/`, `cost/`), **the matcher** and **the gateway** each move. `OpenRequest::message` becomes a frame and its `storage`. Functions of `economy/` and `policy/` that take a `wire::Work` take a `Bid`.
3. **The library** sends `Call`s. It should put them inside the messages of a new gRPC method, many to a message, and not on a second port. That keeps one address, proxies, drains and the memory cap of `GrpcFront`, and HTTP/2 then costs once a write.
4. **Delete** the conversions, `spares`, `unread_items`, `coming_replies`, `PackCandidates` and the hot fields of `wire::Work` and `wire::Reply`, and raise the protocol's number.

What the types leave to those steps:

- A payload of 4 KB or more travels in a frame of its own today, and from 16 KB it is encrypted once for both hops. The link can do the same by emptying `request.payload` and `request.candidates` before `Write`. `Keep` copies, so a slot should take such a buffer over instead.
- `Measure` fails for a request that is over a limit. The library must turn that into the caller's error, which the gateway gives today.
- A product's deadline, in each response today, is already in pulses. `Reply.empty` can be read off the ranking's sizes. Overages start in the tail.
