# A rotated decision log lost its lines

- **Found by** an independent, model-run check of operators' tools. After the file was deleted and made anew, later decisions were lost and not counted.
- **Cause.** The matcher wrote on to the deleted file.
- **Fix.** It opens the name again whenever that is no longer its file.
- **Cost.** Two system calls for each logged line, off the serving thread.
- **Test.** `DecisionLog.GoesOnUnderItsName*`
