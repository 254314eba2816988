# A slow spell stopped a cell for good

**Found by** three independent, model-run checks.

**How it showed.** After a baseline's scorer was slow for three seconds, idle and healthy hosts refused every request until they were restarted.

**Cause.** A host's pace stopped rising once the baseline no longer fitted. The matcher and the host then both kept it from running, so it was never
measured again.

**Fix.** An unconfirmed pace is doubted after 5 s. Also, a baseline that only its forecast rules out goes on trial to a host with time to spare,
which begins with a few items and hands it back if the forecast was right. A trial passes the meter and the lease like any work, and its calls are
sized by the measured pace. While trials fail there are two a second for each surface, and the gateway is told at once to try elsewhere too.

**Tests.** `AnyLanes.ServiceReturnsAfterASpellThatMadeBaselinesTooLong`, `AnyLanes.APolicyThatOverstatesEveryCostIsCorrectedByTrials`,
`Forecasts.ATrialIsAnsweredIfItsForecastWasWrongAndHandedBackEarlyIfNot`.
