# A power cut spoilt the coordinators' copy of the history

- **Found by** an independent, model-run review of the fixes to servers.
- **How it showed.** A power cut 3 s after five changes left their files empty at all three coordinators. A later move of the store dropped four of them from the history.
- **Cause.** The files were not flushed, and any file counted as a copy, so none was fetched again.
- **Fix.** Each file is flushed. A coordinator checks all of them at its start, and fetches the damaged ones again.
- **Cost.** A flush for each change and model, and up to 128 MiB of reads at a start, on the archive's own thread.
- **Test.** `ArchiveTest.FetchesFilesAgainThatAPowerCutHasEmptied`
