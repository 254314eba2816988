# A report of the advised size made other callers' responses late

**Found by** an independent, model-run check of the clients, and another under stress.

**How it showed.** Each report of 1 MiB held the gateway for 12 to 21 ms, and 44 of 1,500 responses left after their deadline.

**Cause.** All its receipts were checked in one go on the only thread.

**Fix.** A report is read 512 outcomes at a time, between other work (`gateway/reports.cc`). What is unread when its call is cancelled is dropped.
Parsing cannot be sliced, so a message with far more parts than a sound one, such as 50,000 names in an estimate, is rejected unparsed.

**Tests.** `OddCaller.IsRejectedUnparsed*`, `OneGateway.ALargeReportLeavesRoomForRequests`.
