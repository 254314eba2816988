# Damage to what only etcd reads spread to every member

- **Found by** an independent, model-run check of the store.
- **How it showed.** One flipped bit in the name of one of etcd's own buckets, or in the `_` of a record's revision, passed the check of the
  database. It reached all three disks and the backups, and the good copies were deleted. etcd then hung at every founding, or died at every read of
  the history.
- **Cause.** The check walked only two buckets. It looked at neither the order of keys, nor pages that overlap, nor the whole of a revision.
- **Fix.** It now does, in every bucket. Besides, the private etcd must read each key before a seed is trusted, which adds a call for each key to a
  founding. Of 150 random flips in pages' heads that still pass, none harmed a restore. Of 200 in the page that lists the buckets, 195 were restored
  whole. Five were refused as damaged, since the way to the data was lost.
- **Test.** `OwnBuckets.*`, `OwnBucketsOfThree.*`.
