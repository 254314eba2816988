# A router that was long away passed for one of another history

**Found by** a model-run test of the bounds of lineages, in the simulator.

**How it showed.** A gateway was cut off while 65 coordinator processes made changes. Status then said that it held a lost version, and it took no change until it was restarted.

**Cause.** A version names only the last 64 runs of changes, and a change that it cannot account for might be a lost one.

**Fix.** A coordinator looks such a change up in the store's history. If the entry has the same run, the next version names it as replaced.
To trust every forgotten change would give up one that a rewound store had lost. A longer lineage would ride in every version.

**Cost.** One read of the history a second while such a node is heard. A node whose change has left the history still needs a restart.

**Test.** `NodesAheadOfTheStore.ARouterThatOutlastsTheLineage*`.
