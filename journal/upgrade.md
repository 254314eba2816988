# The upgrade from 0.1.0

The protocol between nodes changed, so old and new nodes refuse each other, and [the changelog](../CHANGELOG.md) has the fleet run as two
halves for a while. Do its steps keep the promises?

## The trial

0.1.0's `tariff demo --no-traffic --describe` started three regions on one machine, with 20 emulated hosts in five cells. One region has a
single cell. 0.1.0's commands made 7 to 9 changes and a backup, and its `tariff lab load` sent traffic. A script then followed the changelog.
It stopped each node with SIGTERM and started the new program with the same flags. It did not move the single-cell region's callers first,
as the changelog asks, but left them to fail over. At step 5 the new `lab load` took over.

It counted each request by step, recomputed 2,000 rankings, and read each host's spend and version four times a second.

| commit | requests a second | budgets | requests | refused, late, lost or wrong | most spent in 2 s, over budget | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| 8ed654d | 1,000 | not divided | 68,185 | 0 | 1.014 | 0.1% |
| 8ed654d | 1,200 | a region's and the fleet's divided | 91,808 | 0 | 1.015 | 0.1% |
| 8ed654d | 2,400, near the changelog's limit | not divided | 179,281 | 0 | 1.023 | 0.0% |
| 4a5947c | 1,800 | divided | 134,832 | 0 | 1.012 | 0.6% |

No host's version fell. In each run every old entry of the history, and every old version's policy, read the same after the upgrade, after
restoring the new backup, and after restoring the old one. Each time, the fleet then took a change.

0.1.0's tests of its C++ example, its Python example and its gRPC API ran unchanged against the new programs and installed libraries. Of 27,
one fails, because it expects gzip to be refused. Its policy and scenario files load, and each release's commands can read the other's fleet.

## What it found

- **Old callers avoid new gateways on a machine that is short of processors.** One of five earlier rehearsals sent 2,400 requests a second
  on four cores that other work shared. The new cells reported pressure, and for seconds at a time got almost no traffic. When the single-cell
  region went down, the old half refused 34 requests in a quarter of a second. Three more were late, within the caller's own stall.
  From reading the code, a new gateway states the lag of the whole way to a host, and an old one only its own, so the old library prefers the old.
  On nine cores, at the same load, the new cell took 49% of its region's requests. We left this as it is.
- **The old half looks dead.** New coordinators cannot hear old matchers, so `tariff status` shows them as silent and the last change as not
  in force, while they serve. The changelog now says so.
