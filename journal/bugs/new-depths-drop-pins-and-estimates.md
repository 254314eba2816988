# A change of depths dropped the pins and estimates of requests in flight

**Found by** an independent, model-run check of the rankers' interfaces.

**How it showed.** Over 60 changes of an unrelated depth, 45 requests got a depth that their estimate left out, and 33 went past a pin.

**Cause.** Work names depths by position. A node with a newer version gave such work mean figures and cleared its fixed depth. A matcher also counted
a newer host's answer under the wrong depth.

**Fix.** Each node remembers its last 16 catalogs, and carries work over by name as it arrives (`mesh/layouts.cc`). A new depth gains nothing. A node
that skipped the work's version serves the pin, or else the baseline. Work that was carried over is not sampled for learning.

**Tests.** `CarriedOver.*`, `NewDepths.TakeNoRequestPastAPin`.
