# The journal

One entry for each design decision: the problem, the options with their numbers, and the wrong guesses. An entry records
what was true when it was measured. `docs/` describes the product as it is. [bugs/](bugs) has a file for each bug: who found it, how it showed, its cause,
its fix and its test.

| area | entries |
| --- | --- |
| prices | [the approach](dual-prices-and-admission.md), [a cell's prices](cell-prices.md), [placement](placement.md), [learning gains](learning-gains.md), [learning in the fleet](learning.md), [short deadlines](short-deadlines.md), [fast hosts](feeding-fast-hosts.md), [unseen scenarios](unseen-scenarios.md) |
| planning | [products](products.md), [pools](pools.md), [handoffs](handoffs.md), [warm hosts](warm-hosts.md), [planning for many](planning-products.md), [planning in a second](planning-in-a-second.md), [groups](groups.md), [products at the gateway](products-at-the-gateway.md), [demand and routing](demand-and-routing.md), [herding](herding.md), [electing the planner](planner-election.md) |
| budgets | [meters](meters.md), [allowances](allowances.md), [leases and lending](lending.md), [crews](crews.md), [reprieves](reprieves.md), [restored fault tests](restored-fault-tests.md), [deep cuts](deep-cuts.md), [refusals around budgets](refusals-around-budgets.md), [leased budgets](leased-budgets.md), [the census](census.md), [matchers whose hosts are unknown](unknown-hosts.md), [attempts at the last overspends](last-overspends.md), [floors without a planner](floors-without-a-planner.md), [what no lease can do](limits-of-floors.md), [fleets that form themselves](self-forming-fleets.md), [judging them](judging-leases.md), [subleases](subleases.md), [planning with leases](planning-with-leases.md), [double faults](double-faults.md), [deleting the ledger](deleting-the-ledger.md), [the upgrade to leases](upgrade-to-leases.md), [caps in watts](watts.md) |
| failures | [one failover](one-failover.md), [pressure and shares](pressure.md), [admission](admission.md), [overload on fixed frames](overload-on-fixed-frames.md), [silence, lag and second copies](silence.md), [slow links](slow-links.md), [sluggish regions](sluggish-regions.md), [restarts without the store](witnesses.md), [catching up](catching-up.md), [handshakes](handshakes.md), [host names](names.md), [what the failure tests found](failure-tests.md), [causes of refusals](causes-of-refusals.md), [refusals without cells](refusals-without-cells.md), [sorting failed seeds](sorting-failed-seeds.md), [takeovers in failed seeds](takeovers-in-failed-seeds.md), [returns](returns.md), [charging refusals](charging-refusals.md), [collapse in a squeeze](collapse-in-a-squeeze.md), [TCP on long links](long-links.md), [packet loss](packet-loss.md), [who links to whom](subsets.md), [machines that stall](stalling-machines.md), [late callers](late-callers.md), [sick replicas](sick-replicas.md) |
| changes | [making a change](changing-a-running-fleet.md), [power caps](power-caps.md), [staged changes and trials](staged-changes.md), [the upgrade from 0.1.0](upgrade.md), [two releases at once](mixed-releases.md), [retiring old releases](retiring-old-releases.md), [lasting drains](lasting-drains.md), [the store's guard](store-guard.md), [forks and restores](forks-and-restores.md), [majorities and members](majorities.md), [old folders](old-folders.md), [folders that show nothing](unknown-folders.md), [a host on two machines](host-claims.md), [confirmed backups](confirmed-backups.md), [why majorities were withheld twice](withheld-majorities.md), [split shards](split-shards.md), [tests that passed by their seeds](lucky-tests.md), [who may use a plaintext port](local-users.md), [marks and lineage](marks-and-lineage.md), [what cannot be fixed](limits-of-the-control-plane.md), [conditional changes](conditional-changes.md), [the time of day](time-of-day.md), [caps without a store](caps-without-a-store.md), [two of three members](store-pairs.md), [its client](store-client.md), [certificates](certificates.md), [stolen keys](stolen-keys.md) |
| a request's cost | [where the time goes](where-the-time-goes.md), [routers](routers.md), [short waits](short-waits.md), [cold starts](cold-starts.md), [on separate machines](separate-machines.md), [the event loop and batching](event-loop.md), [full turns and scarce cores](turns.md), [fixed costs](fixed-costs.md), [the gRPC front](grpc-front.md), [the HTTP front](http-front.md), [open requests](request-costs.md), [fixed frames](fixed-frames.md), [the library and the links](transport-speed.md), [the matcher](matcher-speed.md), [the gateway on them](gateway-speed.md), [a gateway on many cores](gateway-threads.md), [refusals in fast fleets](fast-refusals.md), [a request's grace](grace.md), [unary calls in overload](unary-overload.md), [ordinary loads](ordinary-loads.md), [routers' limits](routers-limits.md), [fair turns and memory](fair-turns.md), [payloads](payloads.md), [TLS records](tls-records.md), [shared writes](shared-writes.md), [scaling out](scaling-out.md), [two fleets at full size](full-fleets.md), [50 ms on many machines](fifty-ms-at-scale.md), [ten times Fennel](tenfold.md), [old against new](old-against-new.md), [speed against 0.3.0](speed-against-0.3.0.md), [speed with products](speed-with-products.md), [speed with leases](speed-with-leases.md), [the cost of correctness](cost-of-correctness.md), [one machine at 50 ms](one-machine.md), [optimised builds](optimised-builds.md) |
| hosts | [wake-ups](host-wake-ups.md), [long queues](long-queues.md), [real lanes](real-lanes.md), [real hosts](real-hosts.md), [a host for an HTTP service](http-service-host.md), [checking a replica before a call](replica-checks.md), [one call a request](one-call.md), [against nginx](against-nginx.md), [the order of work](order-of-work.md), [shared calls](shared-calls.md), [whole stages](whole-stages.md), [a model's layout](finding-a-layout.md), [declaring it](declaring-a-model.md), [due times](due-times.md), [its own time](a-hosts-own-time.md), [what a request costs inside it](host-speed.md), [its jobs and replies](host-jobs.md), [overruns](overruns.md), [several lanes pay](several-lanes-pay.md), [one owner of costs](one-owner-of-costs.md), [true costs](true-costs.md), [a line for each scorer](a-line-for-each-scorer.md), [what accelerators still lack](accelerators.md), [models with no glue code](models.md), [the Python package](python.md), [a check of it](check-of-python.md), [the last wrong rankings](last-wrong-rankings.md), [empty tensors](empty-tensors.md), [which ranker answers](which-ranker.md) |
| the lab | [the simulator](simulator.md), [the checker](checker.md), [the check from outside](outside-check.md), [a check of the faster request path](check-of-the-request-path.md), [a check of leases, caps and staging](check-of-leases.md), [a check of callers, outcomes and clocks](check-of-callers.md), [a check of servers](check-of-servers.md), [a check after the last fixes](check-of-the-record.md), [a check of majorities and routers](check-of-routers.md), [a check of old folders and rankings](check-of-old-folders.md), [earlier checks' scripts, run again](check-of-earlier-cases.md), [the last check of the record](last-check-of-the-record.md), [a review of the tests](review-of-tests.md), [of the replaced ones](review-of-replaced-tests.md), [the tests that went](tests-that-went.md), [real networks](real-network.md), [a busy machine](measuring-on-a-busy-machine.md), [stand-ins](stand-ins.md), [rivals](rival-allocators.md), [savings in hosts](savings-in-hosts.md), [the results of 0.1.0](results-of-0.1.0.md), [what if](what-if.md), [products, handoffs and caches](platform-lab.md), [what is unchecked](unchecked-since-0.5.0.md), [the checks after 0.6.0](checks-after-0.6.0.md) |
| watching | [true reports](true-reports.md), [the headline](a-headline-that-hides-nothing.md), [seeing why, and usage](seeing-why.md) |
| building | [packaging and CI](packaging.md), [a fleet in one command](one-command.md), [servers whose folders are in doubt](folders-in-doubt.md), [Kubernetes](kubernetes.md) |
| the manual | [a first reading](first-reading.md), [a shorter manual](a-shorter-manual.md); from earlier manuals: [figures](earlier-figures.md), [figures from before 0.5.0](figures-before-0.5.0.md) and [after it](figures-after-0.5.0.md), [thresholds](thresholds.md), [details of the lab](lab-details.md), [fine print](fine-print.md), [more of it](fine-print-after-0.5.0.md) |
