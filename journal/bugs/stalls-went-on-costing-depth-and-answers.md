# A ranker's stalls went on costing depth and answers

- **Found by** traces of `test_one_bad_ranker_costs_no_answer_and_its_host_returns`, with eight fleets on two cores. Its ranker does not time itself, so each wait for a processor is charged.
- **How it showed.** The sound host gave no deep answer for over two seconds, or refused a few requests while its lane stood idle.
- **Causes.**
  1. After a stall, an optional call could be cut to two thirds of what was left of its stage, again and again: 885, 295, 98, 33, 11, 4, 1 and 1 items. Each paid the fixed part, and could stall in turn.
  2. A stall in a scorer's first call was its cost for 5 s.
  3. A baseline that waited for headroom was woken only when the stall had left the window, though the room came within 60 ms.
- **Fix.** The least call is two thirds of a fair one, or all that is left. A slow figure that rests on fewer than four calls turns stale after 0.4 to 1.6 s. Such a baseline looks again every 10 ms.
- **Tried and undone.** To wait for room for a fair call during a slow spell doubled a scripted host's refusals. An exact `WhenFits` let calls start as soon as they fitted, and so thinner: one test then refused 240 baselines.
- **Cost.** A scorer that is truly slow is tried up to three more times when its host starts.
- **What is left.** The test still fails where its processes stand still for most of a deadline. With ten fleets and another load on two cores, 21 of 40 runs failed,
  six of them before any ranker was spoilt. Each failure was a late response or a refusal. With two or four fleets on two cores, all 32 passed.
- **Tests.** `StalledCalls.*`.
