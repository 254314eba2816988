# The proxy held reports to the ranking deadline

- **Found by** an independent, model-run check of callers. At 20 ms, every report of 0.9 MB was refused.
- **Cause.** The proxy lacked the exception that gateways and the library have.
- **Fix.** A report has its caller's timeout, up to 30 s.
- **Cost.** None.
- **Test.** `test_the_proxy_gives_a_report_its_own_time`
