# Which ranker gave these scores

## The problem

A host scores a stage in pieces, on several lanes, each with a connection of its own. When a ranker was replaced, [pieces of two models were joined](bugs/a-new-ranker-mixed-two-models.md). Rankers of 0.6.0 say nothing of who they are, and must keep working.

## Options

None of the losers was built.

| option | why it lost |
| --- | --- |
| Give whole stages to a ranker that states no identity | It ends shared calls, and a stage that is longer than the host's budget allows would never run. |
| Take each new connection for a new ranker | Lanes connect when they are first used, and servers age their connections. Requests would lose depth with no fault. |
| One connection for all lanes | A ranker of several processes on one port would use only one. |
| The process at the other end | It cannot be seen across containers, and a ranker may be many. |
| **The identity that the ranker states, or else the socket that listens** | Chosen. It costs nine bytes a response, or two questions to the kernel for each connection. |

Without an identity, the source also changes with the list of scorers, and whenever the ranker has been gone, since a proxy's socket outlives it.
A proxy may give each unary call to another ranker, so those get a `Describe` after each further piece of a stage. One that has never described itself within 20 ms is spared that, or it could no longer serve.

## The Python package's identity

A random one for each process [left copies behind a proxy with nothing to serve](bugs/copies-of-a-ranker-served-nothing.md).

| option | why it lost |
| --- | --- |
| A hash of the scores of made-up items | New weights may differ only in rows that those never reach. |
| A hash of the model's pickle | A function pickles as its name, without the weights that it refers to. |
| Only a version that the user states | Programs that served before would have to change. It remains for models that the digest cannot see into. |
| A request that stays with one copy | Lanes would need a stream to each copy, and calls that several requests share would have to be split. |
| **A digest of all the code and data that a scorer reaches, and a random number on any doubt** | Chosen. It reads the weights once at the start. |

## What is left

Nothing shows new weights under the same description, without an identity, if they come behind a proxy with no gap, in the same process, or from a process that shares the port. The Python package states an identity, of the weights that it starts with.
