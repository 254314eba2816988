# Long JSON stopped all accepts, and was refused late

**Found by** an independent, model-run check of Tariff in front of an HTTP service.

**How it showed.** 24 callers of 110 KB each kept new connections waiting for up to 7 s. With 128, 97% of responses were over 70 ms late, and few were answers.

**Cause.** Conversions shared the handshakes' thread, whose backlog pauses listeners. Their queue had no bound and no deadline.

**Fix.** They have a queue of their own, in which answers go first, and up to four threads. One thread was tried first: with the stricter check of JSON it refused up to 18% of the requests of 12 callers, who had all been answered before. A request is refused at once if the bytes ahead of it would take half of its time, at the measured pace. It leaves the queue with its connection, or at its deadline.
Its product and `time_left_us` are not yet parsed then, so a search of the text supplies them. A wrong guess only moves the point of refusal.

**Tests.** `HttpFrontTest.LongJson*`, `HttpFrontTest.ConversionsHoldUp*`.
