# Who seals TLS records

## The problem

A request costs 210 µs at full size, against a target of 180. OpenSSL is 10 to 13% of a host and 13% of a matcher, and little of that is the cipher:
its record layer and EVP touch about 50 pages for each small record, and a wake-up finds them cold.

## Options

One cell of 90 hosts at 4,500 requests a second, plain `make`, with the builds side by side on the same cores of a machine at a load of about 50.
The figures are µs a request in the client, gateways, matchers and hosts together. Two fleets of one build differed by up to 2%.

| records are sealed by | runs | beside OpenSSL 3.0 in the same runs | saves |
| --- | --- | --- | --- |
| our own record layer on Nettle, after OpenSSL's handshake (fc1b0e9) | 118, 129, 131, 136, 121, 127, 122 | 128, 135, 139, 139, 136, 140, 134 | 2 to 11%, median 8% |
| OpenSSL 3.6 | 136, 136, 133 | 136, 140, 134 | 0 to 3% |
| Debian's OpenSSL 3.0: **chosen** | | | |

Share of optimum and latency did not move. The test machines' kernel has no TLS. OpenSSL's read-ahead, its release of buffers and ChaCha20
[gained nothing](event-loop.md#small-things).

## Why the fastest lost

It is about 280 lines that parse unauthenticated bytes, keep nonces, derive keys and change them, and it gets the secrets through OpenSSL's key log, which is
meant for debugging. A fault there would break every link's security without failing a test, and no update of OpenSSL would mend it. Eight per cent would
bring 210 µs to about 193, which still misses the target, and is 0.09% of the compute that a request is given.

The first commit claimed an eighth. No pair of these runs showed that much.
