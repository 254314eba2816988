# Dead nodes kept each other in the census

- **Found by** an independent, model-run check of [the census](../census.md). After one matcher's crash, each later crash of a host added to the silent lanes. A healthy fleet then spent 1.2 of a new cap of 5 lanes, and `--wait` failed.
- **Cause.** A replaced host stayed while any matcher was silent, and the reverse, however far apart they had gone.
- **Fix.** Only nodes that fell silent within 10 s of each other hold each other.
- **Cost.** Nodes that two separate partitions cut off, and that are replaced, are not made up for. A new planner takes all the nodes that it does not hear to have gone together.
- **Test.** `Census.ADead*`
