# A large call whose upload queued got its refusal late

- **Found by** the project's own benchmarks.
- **How it showed.** With a gRPC timeout longer than the policy's deadline, a call on a narrow link had no response until it had arrived whole.
- **Cause.** A call that had yet to arrive was timed only by its gRPC timeout.
- **Fix.** Once its first bytes reach a `payload`, the policy's deadline binds it too. A report has none, and may take longer. A compressed call, or one
  of which no byte has come, cannot be told from a report, and is still timed by its gRPC timeout.
- **Test.** `OddCaller.ThatUploadsSlowlyIsRefused*`, `test_a_large_call_whose_upload_queues*`
