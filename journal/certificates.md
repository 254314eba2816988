# Who may speak to whom

## The problem

A host runs users' ranking code and is the likeliest node to be broken into, so its key must not change the policy, pose as
a gateway, or reach the store. There are 30,000 hosts, which come and go without a signing service.

## Options

| option | verdict |
| --- | --- |
| One authority, and etcd's `--peer-cert-allowed-cn` | Rejected. That flag guards the peer port. Any host's certificate would still open the client port. |
| One authority, and etcd's users and roles by common name | Rejected. Authentication is state inside etcd: it is off on a fresh cluster until someone turns it on, and the guard wipes and restores members. |
| A second authority for the store | **Chosen.** It needs no state, and is right from the first start. |
| A certificate for each node | Rejected for now. It needs an issuing service. The price of one for each kind is that a stolen host key can claim any host's name. |
| Checking addresses in certificates | Rejected between nodes. Addresses are in the policy and change with it. The kind is checked at both ends, and only routers', coordinators' and members' certificates may serve. |
| Plaintext between nodes on loopback | Rejected. OpenSSL is 11 to 15% of a node's CPU in profiles, and a second path would be the one that all tests use and no fleet does. |

## Wrong guesses

- **"OpenSSL wants to read" does not mean "no error yet".** To avoid blaming errors that a user's ranker left on the thread, we
  asked `SSL_want_read` first. It is also true after a fatal error in the first record, so a plaintext caller held a handshake
  slot for the full 5 s. The test passed, and only its duration showed it. The BIO's retry flag now decides.
- **Warnings that quote a peer** were escaped as C strings, which made our own apostrophes unreadable. Replacing control
  characters is enough to stop a forged line.

## Handshakes after a pause

The kernel accepts connections for a frozen process, and each peer starts a fresh attempt four times a second. A matcher with 100
hosts that wakes after 10 s therefore has some 4,000 connections queued, nearly all abandoned, with the live ones last. This was
found by reasoning, not in a run. The listener drops those that have already hung up without a handshake, and starts at most
four handshakes a turn, so that requests on open links do not wait behind them.

## Renewal

A node looks at its files' stamps at a handshake, at most once a second, and every 5 s for its metrics. That needs no thread or signal, so the client
library gets it too. Hosts are not scraped, and a link
outlives the certificate that opened it, so a host tells its matchers when its current one ends.

## Resumption

Processor time for both ends of one handshake, three runs of a hundred each:

| OpenSSL's settings | full | resumed |
| --- | --- | --- |
| its defaults, with X25519 | 0.93 to 0.96 ms | 0.28 ms |
| the test machine's, which prefer P-384 | 4.7 to 4.8 ms | 3.6 to 4.1 ms |

The listener keeps the sessions. A stateless ticket holds the peer's certificate, and decoding that is much of what resumption should save. A resumed
handshake still exchanges keys, which is nearly all of the second row. We leave the choice of group to the machine's settings, and did not give up
forward secrecy for it.
