# Routers on separate machines

## The question

One machine of 32 cores is full at about 700,000 requests a second, and its links are loopback. So it cannot say whether [routers](routers.md) carry twice as much on twice the machines,
or what a real network adds to a request's cost. Six sites of one machine with 8 cores, and then of two, are the smallest fleets that answer both. The second also takes a cap, and loses a site at the peak.
