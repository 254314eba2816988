# A slow sick replica's rejection beat its hedge

- **Found by** an independent, model-run check of the core.
- **How it showed.** One of four replicas rejected requests, or gave empty lists, after up to 100 ms. A fifth of the requests that met it got that reply, for as long as it was sick, though each was also running on a sound host.
- **Cause.** Only a request's latest attempt could be doubted. A reply to one that a hedge had replaced was passed on, and the hedge was cancelled.
- **Fix.** Any open attempt can be doubted. A hedge that is under way is the second opinion, at no cost.
- **Test.** `HostRule.AHedgeThatIsUnderWayIsTheSecondOpinion`
