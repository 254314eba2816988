# A host read for most of a deadline before it worked

**Found by** logging long turns in `fast_cards_20ms`. Hosts had turns of up to 16 ms.

**Cause.** The loop delivers waiting input for up to 12 ms before any timer, which a router needs so as to judge its peers. A host's timers start its calls and send its answers.

**Fix.** A host's loop [favours timers](../fast-refusals.md#2-a-host-read-for-12-ms-before-it-worked).

**Test.** `LoopTest.FavouredTimersWaitForOneLookAtEndlessInput`.
