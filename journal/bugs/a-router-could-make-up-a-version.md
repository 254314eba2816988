# A stolen router's key could give the whole fleet a version that was never stored

- **Found by** the developers, who had listed it under "What is not protected".
- **Showed as** this, on real processes: a script dialled one matcher with `router.key`, and sent its own version back with the number 1,000,000. The matcher took it.
  Nodes pass a newer version on and never take an older one, so it would have stayed until all of them were restarted at once.
- **Cause.** Routers pass versions to each other and to hosts, and a link only shows that the other end is some router.
- **Fix.** Coordinators and relays sign what they pass down, with the key that they already have. Routers and hosts close a link that offers anything else.
  `mesh/signatures.h` has the rules. Nothing is stored, so refills, restores and old data are as before.
- **A second way in,** found by reading while fixing the first. A node kept the cells of every state that it had unpacked, even from a host or a router whose link it then closed,
  and found them again by a 64-bit digest that is easy to match. So false cells could have got into a coordinator's next version. It now keeps them only once its role has taken the state,
  and the signature covers their SHA-256.
- **Tests:** `AStolenRouterKey.*` (simulated, with signatures that have no keys), `Signing.*` (real keys and frames), and `tests/e2e/test_signed_versions.py`, whose first test failed on the programs from before.
  Its second failed with renewed signatures left out, and both simulated tests with the check left out.

## Choices

| question | chosen | not chosen |
| --- | --- | --- |
| A host has only its cell's slice | One signature over the root of a Merkle tree of the slices. The matcher adds the path. | A signature for each cell: 300 would take 7 ms and 21 KB a version. The whole version for each host. |
| What is signed | The packed bytes before deflating | The state, serialized again: anything that packing dropped would have stopped a fleet |
| Nodes of 0.2.0 | The signature is a field of the packed state, which they pass on unread. New nodes require it from their start. | Requiring it once one has been seen, which leaves every restarted node open. A flag in the version, which the forger writes. |
| A version that fails | The link is closed, which the protocol takes as it does a cut | Ignoring it. Pledges and leases count on the version that went before them. |
| The signer's certificate expires | The date is not checked | Checking it: a fleet whose coordinators' certificate had lapsed could restart no host |
| It is revoked, or its authority goes | Refused. Routers state in beats when their signer's certificate was issued, and get any later signature for the same version. | A new version at each renewal, which needs the store. Ignoring revocation: restarted routers would catch a false version from each other again. |

## Cost

- **The order of an upgrade is now binding.** A new router takes no version from a coordinator of 0.2.0, and a new host none from such a matcher, since neither can be told from a thief.
- **Hosts must trust the coordinators' authority,** and a region that is cut off from every coordinator must not be told to distrust its version's signer.
- **Time,** for each version, on one core of a busy machine: 22 µs to sign, and 57 to 61 µs for a router or host to check. Copies from other links are not checked again.
  Coordinators, relays and matchers also build the tree: 0.24 ms at 300 cells and 2.3 ms at 3,000, where unpacking takes 0.05 and 0.28 ms (`tariff-bench`, `BuildSliceTree`).
- **Bytes:** 677 more with each version on each link, and 983 with a slice at 300 cells. Most are the certificate. In a simulation of 30,000 hosts (`tenfold`, seed 4711), a gateway's control traffic rose
  from 1.16 to 1.31 MB a second and a matcher's from 0.40 to 0.44. Every figure of service stayed the same.
- **Slices are now a format.** A release that cuts them differently cannot work beside this one, which `SliceTree.HasTheRootThatReleasesAgreeOn` shows.
  Machines cannot differ: a slice's only computed numbers are the budgets' shares, each one division by a whole number of lanes below 2^37, which is exact with or without fused multiply-add.
  `SliceTree.SharesAreTheSameToTheBitOnEveryMachine` holds them to that. Both tests passed on x86 with the shares compiled by GCC and by Clang under `-O3 -mfma -ffp-contract=fast`. No ARM machine was tried.

On real processes (two regions, three coordinators, six hosts), every request was answered in these runs, one of each:

| run | requests |
| --- | --- |
| The upgrade from 0.2.0 in the changelog's order, with two relays | 8,598 |
| The same under a divided budget, with a change after each node | 11,255 |
| With the store down: the coordinators' key renewed and revoked, the authority replaced, and the coordinators stopped. Hosts and matchers were restarted in between, and hosts got each `ca.crt` that trusts less first. | 5,814 |

## What is left

A router is still believed in what it says itself: reports, work, leases, and that a version is current. So a thief can hold a restarted node at an earlier true version, until it hears an honest peer.
`KnownBug.AStolenRouterKey*` show that, and a false report.

Signing caused three outages, since fixed: when [one coordinator was revoked](revoking-one-coordinator-stopped-hosts.md), when [one restarted alone](a-restarted-coordinator-did-not-sign-again.md),
and [under an intermediate authority](a-signature-lacked-its-intermediates.md).
