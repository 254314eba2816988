# A short cut went on refusing after it had healed

**Found by** the project's own fault runs, and shown on real processes by an independent, model-run check of clients' records.

**How it showed.** After a cut of 0.7 s, requests were refused for another half second: 91 to 124 of them at 300 a second, simulated.

**Cause.** TCP had backed off, and cannot be told that a path is back. The links stayed stuck until they were closed for silence at 1.2 s.

**Fix.** `net/loss_recovery.h`. While its packets time out, the end that dialled knocks with a bare connection. Once that answers, and TCP's next try is further off
than a new link, it resets the old one and dials again. Either end does the same when it hears from the other. A paused or busy peer still acknowledges, so it costs no handshake.
Plain gRPC callers' connections are never given up.

**Cost.** One `TCP_INFO` a link every 50 ms while it sends, and up to ten wake-ups a second in a process that dials. A cut of 0.3 to 1.2 s may now cost a resumed handshake.

**Tests.** `ShortCut.*`, which refuses none on 16 seeds, and `LossRecoveryTest.*` on real sockets.
