# Callers learned deadlines only from responses

- **Found by** three independent, model-run checks. After a deadline was raised, a proxy refused that product for good. With 900 ms staged for 5% of users, the others' requests took up to 740 ms, at a deadline of 200.
- **Cause.** The library kept one figure for a product, from its last response. With too short a figure it sent nothing, so no response came. Under a staged change it was told the longer one.
- **Fix.** Pulses carry all products' deadlines, with a staged one's draw, at a stream's start and after each change. Letting the figure lapse would make answers late. Using the shorter of two would promote a longer deadline that no user of the library had tried.
- **Cost.** The draw is now part of the API. A new library gets only the policy's deadline from an earlier gateway.
- **Test.** `OneLink.AProductsLongestWait*`, `OneLink.EachSide*`, `OneGateway.TellsEachStream*`
