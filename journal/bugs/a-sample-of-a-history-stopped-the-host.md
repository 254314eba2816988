# A sample of a history stopped the host

- **Found by** an independent, model-run check of the latest fixes, which had caused it.
- **How it showed.** A model of `[batch, items, 3]` with a history of `[batch, length]` and a `sample` of three ids was refused, so its host exited.
- **Cause.** A sample had to fit one item, so no trial could give the history as a list.
- **Fix.** A sample that is too long for one item makes its input a list in the trials. It still rules the axis out where the batch is open and the model is on a server,
  or, for the second axis, does not state `listwise`, has flat scores or names its history `[length, batch]`.
- **What failed.** Without those exceptions, dozens of generated files and simulated served models became worse: the sample had been all that ruled out their wrong axis.
- **Cost.** The table counts this fix together with that of [a repeated user](a-cold-model-repeated-its-user.md). No right answer was lost.
  Two of the check's models were refused and are now wrong, as they are without a sample. Their dimensions are named by position, so unlike ones have one name.
- **Tests.** `test_a_sample_may_hold_a_whole_history`; for what is left, `KnownBugOfLayouts.AServedListMay*`

| generated models, without a fleet | all right | refused | some error | some wrong answer |
| --- | --- | --- | --- | --- |
| 6,240 files, before | 4,488 | 1,228 | 408 | 116 |
| after | 4,700 | 1,028 | 408 | 104 |
| 1,980 on a simulated server, before | 834 | 388 | 639 | 119 |
| after | 850 | 372 | 639 | 119 |
| 1,500 of the check's, before | 657 | 524 | 178 | 141 |
| after | 761 | 431 | 169 | 139 |
