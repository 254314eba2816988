# Hosts at a matcher that has no version

## The problem

Three fleets of 100 hosts were started on eight busy cores, and after two minutes none had a store. `perf` put 60% of such a start in OpenSSL and 7% in etcd.
A matcher needs a version to seat a host, so it closed each link after the hellos, and the host dialled again four times a second. That is 800 TLS
handshakes a second for each fleet. They starved the store, so no version came. The same would befall a matcher that restarts while the control plane is down.

The test machine's OpenSSL settings prefer P-384, which makes a handshake dearer than it would be with X25519.

## Options

Seconds until the 129 processes of `steady.toml` were ready, in alternating runs. The machine's load was 60 to 90, and other work shared these cores.

| the matcher | a host's dials in 7 s, simulated | four cores | two cores |
| --- | --- | --- | --- |
| refuses the host | 57 | over 25, three times | |
| withholds its hello, until the link is closed for silence | at most 12 | 3.5, 3.2, 3.5 | over 20, three times |
| and keeps the link open with empty messages: **chosen** | 0 | | over 20, 9.5, 16.8 |

To both roles a withheld hello is just a late message, so no rule about versions or [witnesses](witnesses.md) changes. Not built:

- **Backing off.** A host would join later, just when its cell is coming back.
- **Not listening until there is a version.** A matcher may get its first one from a gateway or its partner, on the same port.
- **Treating the host as a peer without a seat.** Every part of the matcher that deals with hosts would need that case.

## One handshake a link, off the loop

Attempts overlapped, up to eight, so a router that woke from a pause shook hands several times with each peer. Now only TCP connections race, and the winner alone is greeted. Each step of a handshake
runs on a side thread, since it takes as long as a request has to spare at its deadline.

We paused all routers of 20 hosts for 2 s, three times in a run. The runs alternated on four cores, at a load of about 55. The pauses themselves hold 6,000 requests. We did not time the two changes apart.

| | refused | late | late by the caller's stall |
| --- | --- | --- | --- |
| before | 7,402, 6,788, 7,401 | 0, 6, 0 | 751, 298, 645 |
| after | 6,674, 6,798, 6,662 | 0, 0, 0 | 333, 259, 302 |

The change shifted the simulator's runs, and two tests failed. Both had failed on other seeds before it.

| test | cause | seeds that failed: before; after the mend |
| --- | --- | --- |
| `Return.AGatewayThatHasYetToLinkAbroad*` | A cell waited 300 ms for its next host, which is less than a round of dialling and a handshake. A gateway that was cut off waited only 0.5 s for that cell. They now wait 0.4 and 1 s. | 10 of 30; 0 of 30 |
| `Overload.DepthIsBought*` | After an overload the price fell only to the top of the band that chance explains, and lanes idled for 0.3 s. It now falls to the middle. | 5 of 30; 0 of 30 |

Aiming at the middle whenever lanes run dry cost `steady` 7 ms of median, so it is done only in the second after an overload.

## What is left

A host that the policy does not list is still refused four times a second.
