# A member with a read-only disk took a new seat every second

- **Found by** an independent, model-run check of the store.
- **How it showed.** It was added as a learner and removed again without end. Neither its log nor status named the disk.
- **Cause.** The seat was added before the folder was made, and that failure was taken for a refusal by etcd.
- **Fix.** A disk that takes no writes counts as a full one. The member says so, takes no seat, and lets another found.
- **Test.** `FullDisk.OneThatIsReadOnlyIsNamedAndTheMemberTakesNoSeat`.
