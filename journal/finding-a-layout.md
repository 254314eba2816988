# Finding a model's layout

This search has been replaced by [a declaration](declaring-a-model.md). Commit b36ad3ce has it.

A model with two open dimensions runs with its items along either one. The wrong choice gives it lists of one, or a copy of its history for each item, and no error says so.
The host chose the axis along which an item's score differed from its score alone. Each fix for one misread model had misread another.

## The rule

Only what the *other items* do to a score speaks for an axis. So the two layouts must give the context alike, and where one has to repeat it, the item is compared
with itself among copies, not alone. Where runs show nothing, the shapes decide if a context shares a dimension with the items. Otherwise each request runs both ways,
and is an error if that leaves two answers, or if it fails only in a layout that takes lists.

## How it was checked

A script generated small ONNX models with exact scores. It crossed five forms of items, nine of context, four ways to pool that, three effects of the list, named and unnamed
dimensions, `listwise`, a `sample`, padding ids, flat scores and a model that rejects made-up items. Each model got six requests, through the host's own checks and mapping but without a fleet.
The server was simulated by those same files, with a largest batch of 16.

| models | all right | refused at the load | some request is an error | some answer is wrong |
| --- | --- | --- | --- | --- |
| 4,620 files, before | 3,006 | 598 | 96 | 920 |
| after | 3,536 | 624 | 408 | 52 |
| 1,550 on a server, before | 662 | 212 | 412 | 264 |
| after | 726 | 212 | 525 | 87 |

An independent, model-run check had exported 500 models from PyTorch. On a real fleet, 19 gave wrong answers before and none after.
That run came before the three last rules: for a history of `[length, batch]`, for a batch of 1 that comes second, and for noise.

Two groups became worse. 32 files that leave both dimensions open and do not state `listwise` were served rightly by chance, and are now refused as the manual says.
11 served models of `[items, batch, ...]` that read only the first row of a context had been right by chance for short lists, and now belong to the third case below.

## Options that lost

- **Refuse every model with two open dimensions.** That is how most are exported, and 0.4.0 served those of `[batch, items, ...]` rightly.
- **Compare the layouts on the head of each list, where the second repeats a context.** A two-tower model would run its history about nine times a request, by count of the runs. It was not built.
- **Trust the names of a model that takes no made-up items.** 50 of the generated files name two dimensions differently that must match, and then failed each list.
- **Try uneven first dimensions freely on a server.** One that joins calls could shift other calls' rows. They are tried only for a listwise model that fails with even ones.

## What is left

A batch that is fixed at 1 avoids all of these.

| the model | what happens | test |
| --- | --- | --- |
| `[items, batch]`, with an unnamed history of which it reads the first column | it gets one entry | `test_an_unnamed_history_that*` |
| `[items, batch, ...]`, with a list too long for its server, whose head shows no effect | lists of one | `KnownBugOfLayouts.NorIsOne*` |
| on a server, reads a context without regard to the items' batch, and has its items first or states `listwise = false` | a repeated context, or lists of one | `KnownBugOfLayouts.AServedModel*`, for the first |
| `[items, batch, ...]` with a history of `[batch, length]`, rejects made-up items and has no `sample` | lists of one, if the history has one entry | none; the generated models show it |
| `[items, batch, ...]`, whose items read the first of the batch, as with `[:1]` | its items lie along the batch. A listwise model of `[batch, items, ...]` can have the same graph, so no run tells them apart | `test_items_first_may_read*` |

Three of an independent check's PyTorch exports became worse with these rules. They were not narrowed down and their files were not kept, so they have no test.
m2397 was right and is refused. m2143, on a simulated server, gave errors and now gives one wrong answer of nine. m328 was refused and is wrong.

A later check generated models with a user, a history, or both. Of 1,500, 139 still give some wrong answer. In its own run of 600, most of those summed over the batch or took its first row.
