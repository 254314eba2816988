# With shares, a slight pressure shed most requests

- **Found by** an independent, model-run check of clients and connectors.
- **How it showed.** A pressure that shed 5% without shares shed 71% with them, whatever the values.
- **Cause.** Every request beyond a share had rank 0, and shedding takes ranks to be even over 0 to 1. The test expected that.
- **Fix.** A share sets only the order. The standings are ranked once more, which makes them even.
- **Test.** `Standings.ACallerThatFloodsAndOverstatesIsShedFirst`, which now also checks how many are shed.
