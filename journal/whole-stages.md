# Whole stages by default

**The problem.** A host joined several requests' items in one run, and split stages as its load required. Under a dynamically quantized or undeclared listwise model, an answer then
[depended on other requests](bugs/one-callers-items-decided-anothers-ranking.md).

| option | result |
| --- | --- |
| Test with better made-up items. | Not built. A quantizer's effect depends on the range of real values, and a table's on real ids. |
| Look for such operators in the graph. | Not built. It says nothing of a server's model. |
| Run each request alone, but split it freely. | Not built. The answer would still depend on where the load made the cuts. |
| Run a stage whole and alone, unless the manifest says `listwise = false`. | Chosen. Wrong answers under the quantized model fell from between 912 and 1,325 of 5,371 to none. |

The test on made-up items stays, though safety no longer rests on it. It warns of a listwise model that `batch_items` or a fixed dimension would split.

**A wrong guess.** The only cost was expected to be speed. But a whole stage cannot be probed, so [an overstated guess kept it out](bugs/an-overstated-whole-stage-never-ran.md).

**Costs.** A whole stage cannot be interrupted or spread over lanes, and must fit one lane's part of the budget. A wider first stage is scored anew. The loss of throughput was not measured.
The benchmarks' and the MovieLens example's models state `listwise = false`.
