# A call of about a second was never made

**Found by** an independent, model-run check of Tariff in front of an HTTP service.

**How it showed.** One lane at `host_budget = 1` never ran a baseline of 1.2 s. On four idle lanes, a request of value 1000 got the baseline while one of value 4 got more, since its best depth took 2.4 s.

**Cause.** The meter wanted one and a half times a call's length to fit in a window of one second. A job whose call could never fit was stopped, and did not aim lower.

**Fix.** No call puts more than a second into any window. So one that is too long for the usual margin asks for that much. A job whose target still cannot fit aims at the depth before it, and a listwise baseline that cannot fit is refused at once, with its cause in the log.
Under a cap a call must also fit in a sublease, so this applies only without one. Below an allowance of about a half, a lane's lead on its pace binds before its window does: four lanes at 0.3 still make no call of over 0.73 s.

**A wrong first fix.** It also let such a call start with all the room that rested lanes had, if that was under a second. An independent, model-run review of budgets sent calls of 0.8 s, give or take 25%, to one lane at 0.9.
A second took 1.087 of the budget. Now such a call starts only where it may run over by any time, and that host's busiest second took 0.052.

**Cost.** One lane at 0.9 makes no call of over about 0.6 s, as before either fix.

**Tests.** `LongCalls.*`.
