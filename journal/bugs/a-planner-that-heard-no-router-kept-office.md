# A planner that heard no router kept office

- **Found by** an independent, model-run check of operators' tools. The standby of two coordinators was cut off from all but the store, and deposed the planner. Under a cap, nothing was leased, and all requests were refused once floors had ended.
- **Cause.** Across a cut, the side that hears more coordinators wins, and a tie stays with whoever plans. Routers did not count.
- **Fix.** The routers count as one more colleague.
- **Cost.** A planner that hears no matcher writes every 20 s.
- **Test.** `Elections.*`
