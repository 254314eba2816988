# Following names

**The problem.** In a pod, an address outlives its owner, and the name server is seconds behind. An independent, model-run check let two cells' matchers
trade addresses with names 4 s late. Each host reached the other cell's matcher, which [kept it waiting](bugs/waiting-host-joins-late.md) on an open link. So it
never looked the name up again. A second check froze the first of three store members behind one name, and no change went through again.

## The wrong peer

| option | verdict |
| --- | --- |
| Each role judges its peer, and closes the link. | It needs a rule for each pair of roles, and often nothing is there to judge by. A host does not know its cell, and two names that lead to one relay look sound. |
| End every link after some minutes. | It costs handshakes and resent requests in a sound fleet, and is still slow. |
| Look every name up at a fixed period. | At 5 s, 30,000 hosts would ask 12,000 times a second for ever. |
| **Look up again at pauses of half the link's age, and close it if the name has moved.** | It is one rule, below the roles. A link's first day costs 29 look-ups. |

A link can only have gone wrong as it was dialled, which is why the pauses need no cap. Three details came from thinking of other name servers:

- One that rotates a subset of its addresses would have a sound link closed every second. So the age goes on after a move.
- A failed look-up closes nothing. It is repeated within 5 s, since a pod's name is gone for as long as the pod is.
- Behind a virtual address the name never changes. So a matcher now also lets a waiting host go after 5 s, which costs what backing off did.

## Several addresses

A frozen process still accepts connections, so racing the addresses does not pass it over. Each new connection of a process starts with the address after its
last one's, in sorted order, whatever ended that one. An operator's command dials a name once for each address, 300 ms apart.

The store's client runs on libcurl, which reused a connection for the name, whichever address it had gone to. It now picks the address itself, by the same two
functions, and keeps to it until a call fails there. A call that was never sent goes on to the next address.

## Not covered

A peer whose certificate is refused is dialled four times a second, like one that is down. A node that has no version yet cannot tell its fleet from another
one under the same authority.

**Tests.** `test_names.py`, `test_store_names.py`.
