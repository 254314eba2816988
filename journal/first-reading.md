# A first reading of the manual

This was an independent, model-run reading. The reader had not seen the code or the journal. It followed the README and the pages on deployment,
models and integration literally, with real processes in a network namespace.

## What was run

| page | how | result |
| --- | --- | --- |
| README | `tariff demo` on two cores, from an existing build | It served, and printed its commands. |
| deployment | Steps 2 to 6, on three addresses of one machine. The units' command lines were run without systemd, and the package was not installed. | The first request was answered. |
| models | The five steps, pasted as one script | The answer had the scores that the page shows. |
| integration | Both examples, pasted as one script. MovieLens was not run. | The C++ example worked. The Python one answered none of its 30 requests. |

## Where the reader stopped

| page | place | why |
| --- | --- | --- |
| README | "Three tiers, tied by shadow prices, pick ... the depth" | Neither a tier nor a depth has been explained. Products, accelerators and Kubernetes appear only as links. |
| README | the promises | *Baseline*, *hard limit*, *worth*, *tenant* and *version* are used before they are defined. |
| README | known issues | Most rows need the protocol's own words: "while no read can be had", "stranded allowance", "a cap's timed end". One says *cells*, which no other page introduces. |
| demo | `CELL PRICE` in status, and `cell 10.0.0.2:7100` in `explain` | The reader had set up no cell. Both mean a matcher. |
| deployment | the table of roles | It gives each role's ports, but not what the role does. *Router*, *lane* and *class* are never explained. |
| deployment | `--hosts` beside `--host-keys` | *Host* means a network address in one and a ranking server in the other. Nothing explains `east/gen2/rank-1`. |
| deployment | `tariff policy validate` | As written, it fails with `file is required`. |
| deployment | the first policy | Nothing says what `800_large` means, or that the first depth is the baseline. |
| deployment | step 6 | No output is shown, so the reader cannot tell that `IDLE` is good news. |
| deployment | "a host's `ledger` and a matcher's `decisions`" | Neither has been mentioned. |
| deployment | "knocks at the other's port", "has grown by half" | These describe mechanisms and ask nothing of the reader. |
| models | the table of keys | One row has three keys and two defaults. |
| models | "A request scores only one length of list, except that ..." | It took three readings. |
| integration | `kill %2 %1`, and then the next example | The first fleet still held its ports, so the second stopped. The job numbers are also wrong in a shell that has other jobs. |
| integration | "once fleet.sh has printed" | A pasted block does not wait. The Python client fails at once while the gateway starts. |
| integration | `# value 0 stays quick` | The command passes 100, and nothing says that this is the value. |
| integration | a ranker in C++ or over gRPC | The rules come with no example. *Allowance*, *stage* and *metered* are not explained. |
| integration | estimates, and the upper bound | The example comes after some thirty rules about probes, such as "a like one of its caller has just been borne out". |
| integration | the ledger | Nothing says what it is for. |

## What changed

The pages now define a word where they first use it, and show an example before the rule. Rules that no user acts on moved to [the fine print](fine-print.md).
The examples wait for their fleet to start and to stop. Status, `explain` and the live page say *matcher* where they said *cell*.
Metrics and JSON keep their names, because programs read those.

The same reader made the edits, so the new text has not had a first reading of its own.
