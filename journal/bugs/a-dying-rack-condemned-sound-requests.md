# A dying rack condemned sound requests

- **Found by** an independent, model-run check of the gateways' fixes, before release.
- **How it showed.** When a cell's hosts died 4 to 15 ms apart, up to 0.25% of requests were refused as RANKER_FAILED while another cell had room.
- **Cause.** The new bound of three deaths counted each host that died holding a request, and the last try waited only 10 ms.
- **Fix.** The last try waits a patience, or a fifth of the time left. Each peer that dies meanwhile without the request excuses one that died with it. Two deadly
  requests at once can so excuse each other.
- **Test.** `Poison.NoRequestIsTakenForItWhenARacksHostsDieOneByOne`
