# Ten times Fennel

## The problem

300,000 hosts are 3,000 cells, 6,000 matchers and 1,520 gateways. `scenarios/tenfold.toml` takes them through three cuts and a region's loss, at
a fiftieth of Fennel's traffic for each host. `--control` was added to see what gives way. It counts each router's bytes, but for requests and
links to hosts. A coordinator's work is the simulator's charge for its sockets, plus the real processor time of its code, encoding included.

At that size the old design **made no version at all** and acknowledged no change. Each coordinator had 1,880 links, whose beats and reports took its
whole core. Requests were still answered, on the first version. The notes had blamed the size of states and the quadratic `Inherit`, which
had already been mended. Nobody had counted the sockets.

At Fennel's own size, a gateway moved 5.7 MB a second. A state with crews and holds deflates badly, because it lists host numbers, and each version
crosses each of a gateway's 26 links in both directions.

## Versions

| design | outcome |
| --- | --- |
| Each router gets only its slice | Not built. Routers pass versions to neighbours that are cut off from the coordinators, so each needs what its neighbours need, and so everything. |
| A difference from the last version | Not built. Routers skip versions and get them by many links, so each link would need its own base. |
| **Columns, and the cells only when they change** | Chosen. A gateway at Fennel's size went from 5.69 to 1.47 MB a second, and the simulated run was otherwise identical. |

Pools repeat a few grants once host numbers count from the pool's first. So allowances and holds become columns of small numbers. With 3,000 regular
cells, twice cut, they and the settings take under 1 KB. What is left is mostly the routes, which do not grow. Cells of many different sizes would pack worse, at
a byte or two a pool; that was not measured. It is all in the transport, so no role or model changed.

The store gets the same packing above 128 KiB, and smaller versions stay as 0.1.0 wrote them.

The first decoder copied and validated the policy for each version: about 20 ms at 3,000 cells, on a router's only thread. Versions now borrow
an unchanged policy and its index, and unpack on an arena. An operator's change still pays in full. The longest step of a relay, which does the
same, was 12 to 34 ms on a loaded machine. **The simulator charges a router 0.1 ms**, so its runs do not show that stall.

## Coordinators

More coordinators were ruled out on paper: 80 would have 158 links each among themselves, and all would still read every report. So a large region has *relays*.
A relay is a router with no requests. Routers already passed on versions, reads and reports, so the argument in `model/README.md` covers it. It takes
versions only from coordinators.

Cores of the busiest coordinator, in single runs with seed 9, on a machine at a load of 30 to 50. The third column is a quicker stand-in, with 3,000 cells of 5 hosts.

| design | Fennel | stand-in | tenfold |
| --- | --- | --- | --- |
| old | 0.37 | | saturated; no versions |
| packed versions and relays | 0.34 | 0.98 | |
| a shared policy; a census at most every 0.13 ms for each cell | | | 1.18 |
| reports passed on encoded and parsed once; ceilings summed by host, not by sorting edges; no copied names in `IndexOf` | 0.27 | 0.35 | 0.63 |

With seed 4711 and that day's final code, the last row was 0.33 and 0.88. So the ratio is 2.4 and 2.6, and **the target of 2 is missed**.

The last row's changes were not measured apart. Its profile is flat: planning, filing reports, unpacking, and page faults that are the simulator's own. The
planner still looks at every cell and every resting host. To stop growing, it would have to plan by region and class, and leave crews to the relays or matchers. A longer gap between
censuses might meet the target, but would make plans later, so it was not tried. The planner's longest step was 0.46 s, which is near the 0.7 s after which its colleagues miss it.

## Also seen

The share of optimum in this scenario is 0.93 to 0.94 at both sizes, and was before these changes. The answers' mean price is in the millions. The first came from [cuts](bugs/a-deep-cut-spread-allowance-too-thin.md), and the second from [resting hosts](bugs/a-resting-host-stated-a-price-in-the-millions.md).

## A thousand gateways for each cell

`herding.toml --gateways 4000` refuses everything on simulated machines. It has four cells, so each matcher links to all 4,000 gateways, where the sizing rules give a few dozen.
The causes were taken away one by one, each on top of the last. These are the shares refused in the second half of runs of 1 to 4 s.

| simulator | 200 gateways | 400 | 1,000 | 4,000 |
| --- | --- | --- | --- | --- |
| as it is: 500 gateways and a matcher share two cores, and the gateways' beats alone fill them | | 0.54 | 1.00 | 1.00 |
| a core for each 25 gateways | | | | 1.00 |
| handshakes whose dialler has hung up cost nothing, as at the real listener | 0 | 0.54 | 0.65 | 0.98 |
| a second copy of a version costs a tenth of the first, as it is not unpacked | | 0 | 0.005 | 0.39 |

So most of it is the simulator's pessimism: every gateway hands a matcher each version, the matcher stalls for all the copies, gateways shed, and that brings the next plan.
The rest is real. Beats to 4,000 links take two thirds of a matcher's one thread, and one round of them lasts 90 ms, which is three patiences. Even at 400 and 1,000, the last row refuses a third to a half, counting
the first two seconds. None of the three changes was kept, since they do not save that run and would move every other simulated figure. The manual now bounds gateways by cells.
