# Making up for a dead region left too thin a share

- **Found by** an independent, model-run check of [the fix for unstored caps](an-unstored-cap-was-lost-or-miscounted.md). A fleet with 14 requests a second refused 82%, while it spent 0.03 of 5.5 lanes.
- **Cause.** Hosts kept 1.3 times the baselines' mean load, which on a quiet fleet is under two baselines a second.
- **Fix.** Each lane also keeps room for four baselines a second. We tried no other number. One run of that case then refused nothing, and one of the first bug's case spent 4.16 lanes of 4.5.
- **Cost.** Depth can take that room, so a little less is made up for.
- **What is left.** A pool that is busier than the mean still loses baselines. We kept the making up, since overspending is worse.
- **Test.** None of ours shows it yet.
