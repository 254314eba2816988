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

## What is left

Attempts still overlap, up to eight, when a handshake takes over a quarter of a second. A host that the policy does not list is still refused four times a second.
