# Hosts beyond the store's list forgot a lost change

**Found by** a model-run reading of the manual's limits.

**How it showed.** In the simulator, with the list filled beforehand, rebooted hosts served a version that lacked a cut which they had held.

**Cause.** The store keeps the names of 2,048 hosts that hold a lost change, and passed over the rest.

**Fix.** Once the list is full, the change is entered as one that routers held. Every host that starts then waits for the operator's choice.

**Cost.** A stolen key that hosts share can hold up starting hosts, if it keeps 2,048 names linked. Before, it could crowd out the evidence.

**Test.** `NodesAheadOfTheStore.HostsThatTheStoreHasNoRoomToName*`.
