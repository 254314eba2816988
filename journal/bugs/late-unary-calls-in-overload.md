# An overloaded gateway answered unary calls late

**Found by** `bench/forwarding/ceiling.py --full`.

**How it showed.** At twice the limit most calls timed out, and up to 3% were answered after their deadline.

**Cause.** Refusing alone filled the core, so calls piled up in their senders' sockets. The gateway began any call that seemed to have some time left, and its estimate of that is poorest just then.

**Fix.** In a lasting overload a plain call may have waited only as long as the library would let it. A pause in a long backlog no longer makes what follows seem fresh. [The runs](../unary-overload.md) are in the journal.

**Tests.** `OneGateway.InALastingOverloadNoPlainCallIsBegunWithMostOfItsTimeGone`, `ArrivalMarks.APauseInALongBacklogIsNotItsEnd`.
