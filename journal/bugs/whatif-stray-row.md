# One stray row changed a what-if report

- **Found by** an independent, model-run check of the operator's tools.
- **How it showed.** One early row in a log of 10 s took today's lift from 2.24 to 0.37.
- **Cause.** The log's rate was taken over time in which it had no requests.
- **Fix.** Up to a hundredth of the rows at either end are left out if a long gap parts them from the rest, and the report says so. The busiest
  stretch ends with its last request.
- **Test.** `WhatIf.StrayRowsLeaveALogsRateAsItIs`
