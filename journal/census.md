# A stored census bounds what silent hosts spend

**The problem.** Hosts that are cut off with a matcher and a gateway miss a cut, and the others must make up for them. The planner guessed how much from its memory.
Independent, model-run checks found [eight ways](bugs/silent-hosts-were-forgotten-at-a-cut.md) to make it forget, at 1.14 to 1.45 of the cap.

**The choice.** Each region has a row in the stored state: its matchers' names, the sum of its hosts' lanes, and the loosest budgets since its last confirmed cut.
[budget/README.md](../src/tariff/budget/README.md#the-census) has the rules. `model/census.pml` came before the code. It has 595,000 states, and each of its eight rules is needed.

| option | why it lost |
| --- | --- |
| Store every host's id. | Every plan goes to every router. At 30,000 hosts that is 240 kB more in each, which does not compress. A sum does as well, if a new planner can tell old hosts from new. |
| Count hosts by name. | A host that is started again in a cut-off one's name would end the making up. |
| Count every silent host, whether or not a matcher is silent. | Each crashed host would cost depth after a cut, though it cannot spend beside a matcher that has the cut. |
| Never drop a node that did not stop in order. | Pods that crash come back under new names. After some months, a first cut would take all depth until an operator had retired them. |
| Lease budgets without a cap too. | Every fleet would then need a planner to restart a host. |

**A wrong guess.** We first stored each change of the census within half a second. Hosts that restart then cost five writes in `DividedBudget.HostsThatComeAndGoCauseNoWriteToTheStore`, which allows none.
The census now goes with the next plan. It forces a version only after 2 s, and only if the stored row would otherwise be wrong about who may spend.

**What is still missed.** The model has neither replacements nor delays, so it shows none of these.

- A node that was cut off, and replaced, is dropped unless one of the other kind fell silent within 10 s of it. If a second partition later puts a matcher and hosts together on its side, they are not made up for.
  So it is if a host moves to a silent matcher 10 s or more into a partial partition, and is then replaced.
  To close this, hosts would have to refuse a matcher that the census has dropped, and matchers such a host.
- Hosts that are cut off before any report has named them, which takes up to half a second. If all coordinators restart too, that is up to 3 s. This is by reading, and has no test.
- After a restore that no node in reach outlives, hosts that the backup neither counts nor expects, if another part of their region is heard. No design can count those: the nodes in reach are as they would be without them.
