# The last wrong rankings

Five known issues gave a wrong ranking. Four were the system's own, and are mended. What is left is [a false statement](../docs/guarantees.md#a-false-statement-about-a-model) that no check sees.

## Scores of 64 bits

Timestamps a minute apart tie as floats, and then ranked in the order sent.

| option | verdict |
| --- | --- |
| Fail a request whose distinct scores tie. | The ranker sees only one piece of a list, and two pieces can tie with each other. |
| Send doubles beside the floats. | An older host would skip them, and tie in silence. |
| Send `double_scores` in place of `scores`. | Chosen. An older host finds no scores, and fails the call. |

Rounding keeps the order but for ties. So the host still finds its best items by a pass over floats, and only sorts those by their doubles.

## A ranker that comes back listwise

Only lanes with streams asked `Describe` again, and only on a new connection. Now every lane asks on each new connection, and before each stream, since a proxy keeps the connection while its ranker restarts.
That call gets the 2 s that a first `Describe` gets, and its time no longer counts against the scoring call. Otherwise a ranker of unary calls that is slow to describe itself would never have been called again.

To mark each call as a piece lost, untried. Only a ranker that reads the mark would gain, and those that exist do not.

## A graph and its data

[Three rules](declaring-a-model.md#a-graph-and-its-data) guessed from the files' times and names whether they belonged together. They served a mix of versions that were written within a minute, and kept a sound model waiting after a slow download.
A host now demands the checksum that ONNX provides for, and `tools/seal-onnx` writes it. That deleted the rules, 200 lines, and both issues. Data may also keep its name again.

The cost is a step in each export that has external data, which PyTorch's exporter writes by default. A checksum in `models.toml` lost, since each new version would then need an edit of that too.

## Listwise models in Python

No request of such a model was checked. Worse, a stock `TransformerEncoderLayer` without `batch_first` passed the trials, got lists of one item, and ranked wrongly in silence.

| mistake | check |
| --- | --- |
| The model takes the items first. | An item is scored beside others and beside copies of itself, as one row and as many. It is refused if only the rows affect each other. |
| It sorts its output. | The trial, on every run with sorted scores. |
| Its `pad` or its `Mask` is false. | A made-up list must score the same with padding. |

The first two end once a run has shown the model to be sound, so a true listwise model pays nothing after its start. Comparing with the item alone lost: a sound model that sums its context over a batch of one would have been refused.

## Tests that changed

| test | verdict |
| --- | --- |
| `*started_amid_a_copy*`, `test_a_mix_is_not_served_*`, `test_a_checksum_ties*` | Their subject, the files' times, is gone. `test_a_host_that_starts_amid_a_copy*` allows no answer from a mix of any age, in both orders, and demands recovery. Unsealed data must be refused. |
| `test_a_copy_that_pauses*` | The same pause, on sealed files. The copy's end must now load the new version, where it had to be refused. |
| `AnIdleRankerIsNotCalled` | It took a lost call for proof that nothing was asked before. It now counts `Describe` calls, and still demands the loss. |
| `ARankerThatComesBackWithAScorerMadeListwise*`, `ARankerThatIsBackMayTakeLonger*` | Stricter: the first runs without streams too, and the second must score afterwards. |
