# A first fit could lack late clicks

**Found by** a model-run sweep of seeds over the learner's tests.

**How it showed.** Zeros came after 8 s, and clicks after 8 to 38 s. In 2 or 3 of 30 seeds a new fleet stored a gain of 0.04 to 0.07 within 5 s of the first report, where the
policy said 0.1 and the truth was 0.3. It was mended once the first answers were complete, 30 to 34 s later. Other habits of reporting were worse.

**Cause.** At the start, every delay that has been seen is cut off by the clock, so it bounds nothing. That showed in three ways:

1. The watermark took the longest delay so far, with a margin of 1.2, for the longest to come.
2. The very first batch shows no sign that delays follow outcomes, so no watermark was applied at all.
3. Nor is there a sign while zeros and clicks are both still coming.

**Fix.** A window that still holds its first answers gives none to a fit until their reports thin out (`Delays::FirstAnswersOpen`). Of the earliest tenth of each
kind, fewer must have come in the second half of their time than in the first, by three standard errors. A finished batch passes that at once, in any order.
With under 75 of a kind, one batch cannot show what it lacks, so the window also waits for twice the longest delay, which covers the reporter's period.

**Options,** on made-up clicks at 800 answers a second. Each cell has the seeds that stored a gain under 0.09, and the median second at which the gain was right.

| delays, in seconds | before | margin 1.5 | margin 2 | thinning, only if delays are seen to follow outcomes | thinning, of both kinds together unless they are | the same, and the wait for a second batch | **thinning of each kind, and that wait** |
| --- | --- | --- | --- | --- | --- | --- | --- |
| seeds | 30 | 30 | 30 | 30 | 30 | 100 | 100 |
| zeros 8, clicks 8 to 38 | 2; 44 | 2; 53 | 2; 68 | 2; 44 | 2; 44 | 0; 44 | 0; 44 |
| zeros 0, clicks 0 to 30 | 2; 36 | 2; 45 | 2; 60 | 2; 36 | 2; 36 | 2; 36 | 0; 36 |
| zeros 8 to 12, clicks 8 to 38 | 7; 43 | 7; 53 | 7; 68 | 7; 44 | 3; 44 | 13; 44 | 0; 44 |
| zeros 2 to 3, clicks ever more until 32 | 11; 38 | 2; 47 | 1; 61 | 0; 47 | 0; 47 | 0; 47 | 0; 47 |
| exponential: zeros 2, clicks 10 | 0; 24 | 0; 48 | 0; 77 | 0; 24 | 0; 24 | 0; 26 | 0; 26 |
| all 0 to 20 | 0; 6 | 0; 6 | 0; 6 | 0; 6 | 0; 22 | 0; 22 | 0; 24 |
| all exponential, 10 | 0; 5 | 0; 5 | 0; 5 | 0; 5 | 0; 6 | 0; 6 | 0; 10 |
| all 8; all at once | 0; 9 and 1 | the same | the same | the same | the same | the same | the same |

**A wrong guess.** This entry first blamed the watermark's margin, by reading. That is the cause only in the fourth row. In the reported case no margin helps, because no watermark was in use.

**Cost.** Where all reports are spread alike, the first model waits for the end of that spread, and so does exploring. It cannot be told from the third row before then.
Rare events now take about thirty, not ten. The wait ends after two hours, or once the window is full.

**Tests.** `AFirstFit.*` and `Habits/FirstReports.*`.
