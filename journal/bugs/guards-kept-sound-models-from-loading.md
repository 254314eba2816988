# Guards kept sound models from loading

- **Found by** an independent, model-run review of the [guards against empty tensors](../empty-tensors.md), before their release. The `Pad` came from our own trial of 38 PyTorch models in six operator sets.

| how it showed | cause | fix |
| --- | --- | --- |
| `F.interpolate(size=...)` ended the host. | A guard's `Reshape` hid the length of `sizes`, which `Resize` needs at the load. | A model that does not load so gets guards that copy through an `If`, which keeps sizes. |
| `repeat_interleave` with a count of 0 failed. | No empty tensor could enter a sequence. | It can, and `ConcatFromSequence` is checked for gaps as `Concat` is. |
| A model of operator set 1 ended the host, and so did a reflecting `Pad` before set 9. | The guards used later operators. | Earlier sets are raised to 7, which is all that the guards of such a model use. |
| A file of 550 MB ended the host. | With its constants folded, it outgrew one protobuf. | Such a model is optimized in a temporary folder, with its weights in a file of their own. |

- **Cost.** The first kind is loaded once more, and copies each guarded tensor. `ConcatFromSequence` loops over its parts. The last kind needs room in `TMPDIR` while it loads.
- **Tests.** `test_guards_leave_a_resize*`, `test_an_operator_is_right_or_fails[ConcatFromSequence]`, `test_guards_fit_an_early_operator_set`, `test_a_model_loads_whose_folded_constants*`
