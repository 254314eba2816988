# What a shared key can do

## The problem

Hosts share `host.key` and routers share `router.key`, so that one configuration starts every replica. Either key could take over any name of its role. A router's
could also tell a restarted node that an earlier signed version was current. A cure had to need no key made beforehand and no disk, let a node restart
at once and while no coordinator runs, and add nothing to a request.

## Is this version current?

| option | verdict |
| --- | --- |
| A date in each version's signature | Rejected. It needs clocks that agree, and every version within the allowed age passes. |
| A host asks a coordinator itself | Rejected. It needs no signature, but many hosts have only `--matchers`, and a matcher without a coordinator reads through a gateway. |
| A signature for each asker | Rejected. Routers and relays could no longer merge reads, so a restart of all hosts would bring each to a coordinator. |
| One signature over a list of nonces | Rejected. Each of 1,000 askers at a relay would be sent 32 KB. |
| One signature over a Merkle tree of nonces | **Chosen.** No message is added. A reply grows by a certificate, a signature, and 32 bytes for each doubling of the askers. |

The others were weighed on paper only. Nonces come from a secret that the process draws from OpenSSL. The seed would not do, since `--seed` repeats it.
The signature covers `partial`: no honest matcher passes a partial read to a host, so hosts had never looked at that field.

### What cannot be had

Take a host that restarts with no memory and reaches no coordinator, and two runs. In the first, its matchers are honest, version 5 is the newest, and the coordinators are dead.
In the second, the host had version 6, and a thief who answers at its matchers' addresses sends what they sent in the first run. It has their key and has seen version 5,
so it can work out every byte. The host hears the same in both, and so either serves version 5 in both or in neither.

So [restarts without a read](double-faults.md) and safety from such a thief exclude each other. We keep the restarts, and narrow the thief to that very case: it must answer at
every address in `--matchers`, and the host must hear of no coordinator that can read. A host has since been given [a memory](bugs/a-host-that-changed-its-matchers-went-back.md), without which it waits. The narrowing has two prices.

- A host with both flags waits for 0.5 s before it goes by its matchers' word.
- If it hears such a coordinator while no matcher can get a read, it does not serve. That is also how the thief would look.

## Whose name is it?

| option | verdict |
| --- | --- |
| Enrolment: the shared key only obtains a certificate in one name | Rejected. Coordinators would hold an authority's key, and a node without a disk could not restart while they are down. They would have to give a restarted node its name again, so a thief could get it too. |
| A name is the digest of a key made at the start | Rejected. It is sound everywhere, but drains, floors and `status` need names that outlast a restart. |
| A name is bound to an address | Rejected. A pod restarts at another address, and the nodes of one machine share theirs. |
| The second claimant's link is closed | Rejected. It would be back for a handshake four times a second, and two gateways with one `--number` both served in 0.3.0. |
| The first live process keeps the name, and the second is not heard | **Chosen.** `mesh/name_claims.h` has the rules. |

One process may have several links to a node, as a gateway's threads do, so hellos carry a token. The number by which duplicates were already noticed would not do,
since a matcher tells it to any router that dials it. Each kind of credential is shown a different token, and a name is only kept by another kind than its bearer's.

**A wrong guess** was that a name could simply go with its link. A host that the simulator paused for 0.95 s lost its name for good. A process now keeps its rank when it dials again.

### What cannot be had

A thief with a shared key and a node that restarts without a disk know exactly the same. So whatever lets the second have its name back lets the first take the name of a node that is down.
Only a key for each node parts them, which hosts can have.

### What is left

- Each node keeps only the names that are linked to it. A claimant is heard at a third matcher, or at a coordinator that the holder does not dial. A register for the whole fleet
  could put it out after a few reports. To keep it out from the start, every failover would have to wait for a coordinator. Neither was built.
- A gateway believes a matcher about which host answered. To check that would take a signature on each answer.
