# Declaring a model's meaning

The host used to [find a model's layout](finding-a-layout.md) by trials. An independent, model-run check still got wrong rankings, with every dimension named: two towers came back in the order sent,
other callers' histories decided over 80% of rankings, a history's two features lay end to end, and a listwise model was split. Of 1,500 generated models, 139 gave some wrong answer.
Two models can have the same graph and mean different things, so no search can be right.

## The rule

`models.toml` names each dimension: `items`, `batch`, `length` or `width`. Tensors follow from that alone. Names and trials may refuse a declaration, and never change it.

## Options that lost

- **Trust the file's names.** Most exports call the items `batch`, some give a history the items' name, and servers have no names.
- **Prefill the likeliest reading.** The host's own advice, to state a `column`, had produced the ranking in the order sent. Lines are now complete only if the file uses the manifest's four words,
  with `items` among them. Anything else is a `"?"`, which the parser rejects.
- **Free names, matched between inputs.** A misspelt `item` would become a length of its own. A closed list makes it an error.
- **Take the second of two columns.** That ranks `[click, hide]` upside down. Two columns now need no `column` only while each row adds up to 1.
- **Let `batch_items` without `listwise` load, and fail longer stages.** More manifests would keep working, but a later policy would break them while they serve.
- **Refuse only changed external data.** `cp` writes `m.onnx` before `m.onnx.data`, so a new graph over old data is the likelier mix. Both are refused. A graph that changes alone needs a new name of data too.

## How it was checked

PyTorch 2.10 exported 24 rankers with both of its exporters, which gave 45 files. They include attention over a history, a bag, a GRU, transformers with the batch first and second, and two heads.
A real host served each under every choice of `items`, `batch` or `length` for its inputs' open dimensions, and each value of `listwise`. Seven requests were compared with PyTorch's scores.

| declarations | refused at the load | only errors or right scores | all exact | some wrong score |
| --- | --- | --- | --- | --- |
| 1,596 mistaken, first design | 1,437 | 140 | 13 | 6 |
| the same, last design | 1,505 | 78 | 13 | 0 |
| 123 right, last design | 19 | 0 | 104 | 0 |

The 19 are of eight files in which the TorchScript exporter had fixed a transformer's length, so they run at no other. Of the 45 files, 11 need no key. The printed lines were pasted unchanged for the other 34:
24 were exact, and 10 were refused. The last design was fitted to these files, so its 0 is no forecast for others.

## Wrong guesses

- **A model that rejects made-up items could still load "cold".** Three of the six wrong declarations got past every check that way, and 54 more loaded only to call sound requests malformed. Such a model now needs a `sample`.
  That also deleted the grades of versions.
- **Runs would catch a history that is declared as items.** With `listwise = true` they cannot, which gave the other three. The file's names catch it if they are `length` and `items`.
- **Adding 1 to a list's ends would show whether a model reads it.** A maximum ignored that, and a right declaration was refused. The check now draws the later entries anew, twelve times.
- **Any change of keys should end the earlier version.** A new input needs new `dims`, so that would have failed each caller who does not send it yet.

## An independent check

A second, model-run check exported 34 other PyTorch rankers, which gave 67 files. It served them under 269 manifests: right, empty and mistaken. Each got 36 requests from eight callers at once.
Twenty manifests ranked wrongly, and five still did afterwards, until [two more keys](#three-that-were-left). No manifest that had been exact is now refused.

| model | manifests | what the load now does |
| --- | --- | --- |
| It ends in a `sort`, and so came back in the order sent, even with no key. | 6 | reverses the made-up items, and refuses scores that stay in place. Scores by place alone stay too, so other items must move them |
| It ends in an `argsort`. | 4 | refuses an output that is a permutation of the places |
| `$mask` is its `key_padding_mask`, which is true for padding. | 4 | refuses it if its items interact only when they are marked as padding |
| It standardizes prices itself, which hid a false `listwise = false`. | 1 | tries a file's values at 1,000 times their size as well |
| Its history is declared as `items`. | 3 | nothing |
| It compares the items of a fixed list, and has no mask. | 2 | nothing. A model that was trained on such padding has the same graph |

That check also read the tests that the declarations changed:

| test | verdict |
| --- | --- |
| `NoRequestWaitsForTrialsOfWhatTheNamesSettle` | Its subject is gone. `AFirstRequestWaitsForNoTrials` demands exactly one run. |
| Four `KnownBugOfLayouts`, and three known bugs of `test_onnx.py` | Stricter: they are plain tests with exact results. |
| `TestAModelThatTakesNoMadeUpItems` | Loading cold is gone. Each demands the refusal, and then the same scores with a `sample`. |
| Layouts that now get `dims`, and refusals with new words | As strict: the same scores and the same exits. |
| `share_of_list` with no key, which was refused | Its subject is gone, since a list now runs whole. `listwise = false` is refused in its place. |
| `NorIsNoiseThatComesWithTheSizeOfABatch` | Narrower: it now has a server's tolerance. Files have only `test_a_model_that_adds_noise*`, whose noise does not go by the size. |
| `test_external_data_can_be_overwritten*` | Data that changes in place is now refused on purpose, and the test demands that it never serves. |
| `NoPassingFaultOfAServerDecidesALayout` | Its subject is gone: it can fail only if a trial edits the declaration. |
| `test_a_model_of_lists_gets_them_whole_though_it_has_a_sample` | Weaker: it had lost its `sample`, which is back. |
| `test_gets_a_context_for_each_row_that_needs_one` | Narrower: a right open `"width"` is refused as a swap, so it states 1, as the error advises. |

## Three that were left

Each was reproduced with a hand-built graph. The PyTorch files were not served again.

**Padding without a mask.** A model that was trained on zero padding has the same graph as one that was not, so only its owner can say. The load now demands `$mask` or `zero_padding = true`.
Refusing it outright would lose sound models, such as a share of the list's sum.

**A history that is declared as items.** Only a request shows that an input gets nothing but context. Under `listwise = true` that is now its error, unless the input is in `repeated`.
Context beside an item's own feature needs no key, since that feature proves the dimension. Two options lost, untried:

- A trial with the input at another length than the items would refuse at the load. But it cannot be made on a fixed length or a server, and a pooled feature of the items looks the same.
- Demanding the key of every model would fail the commonest one, which has a user's row for each item.

**A start in the middle of a copy.** When the data changes under a host, it has either loaded a mix or is being offered one. The contents cannot tell which.

| rule | why it lost or won |
| --- | --- |
| Always stop serving. | It is the only sound one once a file has changed. But one `cp` would stop every host of a fleet, and two tests promise that the earlier model stays. |
| Load whatever lies there once it is still. | A copy that pauses would give every running host the mix. |
| Load the pair that was written nearer in time. | It heals itself, but a wrong guess would serve a mix on a host that was right. |
| Stop serving if the new file was written at least as near to its loaded counterpart as the old one was. | Chosen. A wrong guess to stop costs a restart, and no answer. |

The times are those of the last write, which a copy either keeps or sets, and they count only when contents differ. Files whose times are all the same are in doubt at any overwrite.

## Checks on real requests

Made-up items had left three ways to a wrong answer: a model that sorts, where a `sample` makes all items alike; an effect of the list that only some values have; and a history, declared as items, that only some values move.
More made-up values would only move the line. So `Audit` checks the requests' own runs.

| mistake | check | when | so |
| --- | --- | --- | --- |
| The model sorts. | Reverse the items. Sorted scores that stay in place, and are all the same for copies of one item, were sorted by the model. | Every run with sorted scores, until one run has shown that it does not sort. The load usually has. | It is closed, and a sound model pays two runs at most. |
| A history is declared as items. | Score the best item alone, where the history counts once. | Every run that repeats context for an input which the model runs without a row for each item. The load tries each set of inputs for that, which depends on no values. | It is closed for files of open length, down to rounding. |
| A false `listwise = false`, or swapped `items` and `batch`. | The same, also under the swapped `dims`. | A file's first 64 runs, one in 64, and 100,000 after a failure. | It is narrowed. |

The last cannot be closed while `listwise = false` does anything. A model is a black box that may compare items on any one input. To be sure of a split or shared run, the host would have to make the whole, unshared run as well.
An analysis of the graph could prove independence for simple operators, but not for a server, or through the computed shapes that exporters write.

- **A failed check fails only its run.** To condemn the version would let one request with odd values stop every host.
- **Wrong guess: an input that runs with fewer rows is a history, so refuse to repeat it.** A sound model that takes the diagonal of users times items also runs so, and three tests failed. Such an input is now only checked on every run.

## A graph and its data

A host that starts has only the files. Version 2's graph beside version 1's data is, byte for byte, a sound model that someone could have exported. Only a checksum in the graph, or the files' times, can say otherwise.

| rule | verdict |
| --- | --- |
| Demand a checksum. | The only sound one. It lost at first, since exporters write none. [It has since replaced the others.](last-wrong-rankings.md) |
| Verify a checksum that is there. | Chosen. Such data may also keep its name. |
| Remember pairs on the host's disk. | It does nothing for a new machine or pod, which is when hosts start. |
| Wait while the two were written further apart than a copy takes. | Chosen: a minute, and 10 MB a second. A mix's files lie as far apart as its versions do. The host serves by itself once the copy ends, unless that paused for longer. |

## What no check catches

- An effect of the list on a request that is not sampled, or within the tolerance, or in a model that adds noise.
- A wrong `column`, features in the wrong order, or a false `zero_padding` or `repeated`.
