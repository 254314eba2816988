# A host dropped the model's version that requests needed

- **Found by** an independent, model-run check of clients and connectors.
- **How it showed.** In three ways. After a stall of one second, a server's checked version never served again, and a refused one that scored only NaN was accepted. A file that failed on every input replaced a sound one if it had a new name. A second file with other inputs dropped the model that all callers but one used.
- **Cause.** The shelf had two places, "served" and "earlier". What ran now was also its only memory of what had passed, and a change of the spec switched the comparison off.
- **Fix.** It keeps a list of the versions that have passed. One goes only once a later one has passed, and either no request needs it or the spec has changed. One that cannot run rests, and is checked again under its own name. A new one must be no worse than the newest in the list, whatever the spec.
- **Wrong guesses.** Refusing every cold successor also refused a sound export with an open width, so such a one is tried at the earlier model's widths. Keeping earlier models across a new file name turned callers' errors into answers of a retired model, and left no way to retire one.
- **Cost.** Up to four versions of a scorer are in memory, not two. A server's version that was refused stays so when the earlier one is unloaded, until its scorer gets a `sample`.
- **Tests.** `KeptVersions.*` (seeded), `test_after_a_stall_the_checked_version_serves*`
