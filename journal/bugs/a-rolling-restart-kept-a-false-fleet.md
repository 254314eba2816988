# A rolling restart after a restore kept the false fleet

- **Found by** an independent, model-run check of the operator's tools.
- **How it showed.** The store and all folders were lost, and a new fleet began. A backup was restored, and the coordinators restarted one at a time. In 4 runs of 6 the restore was never taken up.
- **Cause.** A stored version tells a starting coordinator its fleet, but a bare restore is not adopted. So the first colleague to offer a version decided, and that was one of the false fleet.
- **Fix.** While the store holds a bare restore, a coordinator takes no version of another fleet. Routers' copies were already judged so.
- **What is left.** A coordinator that cannot reach the store in its first half second still believes a colleague, and must be restarted again.
- **Test.** `RestoreOverAFalseFleet.IsTakenUpThoughTheCoordinatorsRestartOneAtATime`
