# Hosts of many lanes served nothing under an ample cap

- **Found by** an independent, model-run check of leases.
- **How it showed.** Two hosts of 64 lanes, whose baselines were one call of 30 ms and took 0.6 lanes in all, refused every request under a cap of 5 lanes.
- **Cause.** Each lane has a meter with an equal part of the host's allowance, and a call had to fit one of them.
- **Fix.** A call is charged evenly to as many idle lanes as it needs. [The design](../several-lanes-pay.md) has the options.
- **Cost.** Those lanes stay idle while it runs. A whole stage must still fit the host's part of the cap.
- **Tests.** `ManyLanes.*`, whose seeded test covers 4 to 128 lanes in overload and through a cut, and `Slivers.*`.
