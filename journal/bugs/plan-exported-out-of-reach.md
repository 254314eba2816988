# The plan exported work that gateways never sent

- **Found by** an independent, model-run check of clients' records.
- **How it showed.** At a round trip of 113 ms the plan priced two regions alike, while none of the busy one's requests went abroad.
- **Cause.** Five places each had a rule for reach, and only the gateway's took off the caller's margin.
- **Fix.** All ask one header, and demand is reported with the margin taken off its time left.
- **Test.** `Reach.ThePlanExportsOnlyWhereGatewaysSend`
