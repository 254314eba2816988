# A backlog of reports made the library's other calls late

- **Found by** an independent, model-run check of the clients.
- **How it showed.** With 500 requests a second, and ten reports of 20,000 outcomes every 2 s through the same `Client`, 238 to 421 of 4,000 calls ended after their 180 ms.
- **Cause.** The client's thread sized, copied twice, serialized and freed each report's outcomes one by one, which took about 15 ms a report. Requests then waited behind megabytes of reports on their streams too.
- **Fix.** `Client::Rank` serializes the outcomes on its caller's thread, and they travel as one string. A gateway gets no further report while it has 256 KiB of them to read.
  A report waits out a gateway's shedding for a quarter of its time.
- **Cost.** `Client::Rank` takes its caller the time to serialize and free a report. A large backlog to a distant gateway moves at one report a round trip.
- **Tests.** `ClientTest.AReportCostsTheClientsThreadLessThanACopyOfIt`, `GatewayChoice.ALargeReportWaitsUntilTheLastIsReadAndRequestsPassIt`, `GatewayChoice.AReportWaitsOutASpellOfShedding`

The guess that serializing would be enough was wrong. These are ranking calls refused, and late, of 4,000. Each is one run, with the whole fleet on three cores of a loaded machine.

| reports every 2 s | serialized | and the window | and waiting out shedding |
| --- | --- | --- | --- |
| 10 of 20,000 outcomes | 0, 0 | 0, 0 | 0, 0 |
| 30 of 20,000 | 85, 0 | 0, 0 | 9, 0 |
| 100 of 20,000 | 410, 1 | 42, 0; and 2 reports refused | 27, 0 |
| 400 of 1,000 | 121, 1 | 6, 0; and 44 reports refused | 8, 0 |
