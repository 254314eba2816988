# One failover for three hops

## The problem

The library, the gateway and the matcher each had rules of their own for silence, second copies, benching and ranking peers. The entries on
[silence](silence.md), [slow links](slow-links.md) and [sluggish regions](sluggish-regions.md) record how they grew, one failing case at a
time. Only hedges had a budget, nothing was cancelled, and one unread request resent a whole link. We replaced them with `mesh/dispatcher.h`
(ac8095c), and kept every fault test at its limits. The first draft failed 13 of 191.

Gone: the watchdog's list of debts, the vigil, `Hedges`, promptness, standing delay as a class, sluggish regions, flaky links, benching on
any refusal, rescue, haste's second copy, twins, the library's stretched patience, `stuck`, waiting lists at two hops, and the extra margin in
an overload. Each request now has one resend timer, and a link keeps two counts.

## What went wrong on the way

- **Guesses starved real retries.** The first draft hedged at the 95th percentile at every hop, from one bucket. A client's percentile mixes
  requests served at home with those served 75 ms away, so it hedged steadily, and had nothing left when a region went: 52 refusals in
  `SecondFault.*`. Now a router that speaks is trusted, and must warn when it is stuck. Guesses get half of the burst.
- **A budget of 1.5% and 100 was too small** for a fault in a fleet that already stalls: 96 to 143 refusals where the test allows 5. It is 3% and
  200. Most resends never run twice, since the first copy is dead or cancelled.
- **A timeout of twice the transit** reached 80 ms when every matcher crawled, because transit sums four waits and a silence is one. We now time
  one request at a time until the peer says that it has read it, as TCP does without timestamps.
- **Lag is hard to estimate from few samples.** A mean remembered a cut for five seconds, so an owner never got its cell back. A median of
  five steps forgot the cut, but took 0.8 s to see a slow link. A floor at the least delay of two steps saw that in 0.2 s, and then remembered cuts
  again. What works is all three, with a backlog that is over 200 ms old left out.
- **Shedding by value at the hard limit** refused 150 requests in 50 runs whose queues would have drained. It now begins only once a queue has overflowed.
- **Copies for requests without depth.** Denying them whenever a request had lost its depth cost 16 answers in a mild shortage. They are denied only once all depth is gone.

## What each rule gains by itself

Each was turned off alone at 30a623b, in the simulator. *Tests* are the fault tests that then fail, of 218, leaving out one new test that sat at its
limit. *Twice* is the work run twice in the worst ten seconds: on one core of the 4.4 that `pressure/one_region` uses (three seeds), and in
`pressure/stalled_region_loss`. The last column is seeds 101 to 164 of `scenarios/fleets`, 3.8 million requests; a change of trajectory alone moves it
between about 100 and 400.

| off | tests | twice, one core | twice, stalls | share, stalls | refused without cause |
| --- | --- | --- | --- | --- | --- |
| nothing | 0 | 3.4 to 5.4% | 1.5% | 0.986 | 295 |
| cancelling | 2 | 4.6 to 9.6% | 3.6% | 0.983 | 395 |
| the timeout's growth | 1 | 7.6 to 8.3% | 1.5% | 0.985 | 525 |
| the budget | 2 | 4.3 to 5.0% | 1.5% | 0.986 | 303 |
| hedges | 4 | 4.6 to 5.4% | 0.6% | 0.988 | 76 |
| two regions at once | 1 | 3.4 to 5.4% | 1.5% | 0.985 | 237 |
| warnings | 4 | 2.3 to 3.6% | 1.4% | 0.987 | 235 |
| lag and outliers | 7 | 4.5 to 5.5% | 1.4% | 0.986 | 328 |
| the pulse allowed after a node's own stall | 0 | 3.4 to 4.8% | 1.4% | 0.984 | 356 |
| probes of neighbours | 0 | 2.7 to 7.2% | 1.3% | 0.985 | 273 |

The budget does little for a starved fleet, which surprised us: the growing timeout and [the pressure](pressure.md) leave few resends to deny. It matters at the hard limit.

Hedges buy the far requests' second chance with 0.002 of the optimum under stalls, and on short deadlines they may cost answers: the 76 is mostly one such seed. We kept
them because the tests of a second fault need them.

Probes looked useless here, so we deleted them. By then the tests ran on separate machines, and three failed, with 57 and 13 refusals among them: a standby that takes
over must find its dead hosts at once, and not one timeout at a time. They are back.

## A second pass, over 31 rules

The four folders had grown instead of shrinking, so we put a switch on each of 31 smaller rules, and ran the fault tests, the scenarios and random seeds with each off.
Five changed nothing beyond noise, and went (eafd064): a hedge for far requests that could not wait for a silence, refunds to the retry budget, a standby's roll call,
skipping full cells after one refusal, and counting a caller's backlog as transit. Most of the others are each held by a fault test. The lean between cells is
worth 0.0008 of the optimum and the surge rule 0.0017.

Two larger cuts failed:

- **No warnings, and one last-chance hedge in their place.** Refusals in random seeds were the same, and a third as much work ran twice. But the tests of sluggish regions, of
  takeovers and of wide faults failed.
- **Always leave the region on a late resend.** The tests of sluggish regions and wide faults failed.

So the folders did not end below their 6,900 lines. Of the growth to about 8,500, learning is 680 lines, lending 810 and subsets 310. The rest is about the size that it was.

## What was not done

Links are still dialled again four times a second, with no backoff. With pressure, links no longer close in a shortage, and handshakes are resumed. A backoff
would delay the return after a cut, which is already slow: a cut of 0.7 s heals only when the link is closed at 1.2 s.
