# A moved host served an older version

**Found by** an independent, model-run check of clients' records.

**How it showed.** A cell's routers were cut off. One of its hosts was moved to another cell, answered at version 10, and was moved back. It then gave
289 answers at version 3.

**Cause.** A restarted host took the word of both its matchers that it had had nothing newer. That holds only for a name that has been in no other cell.

**Fix.** A name belongs to one cell at a time. A change that takes hosts from a cell leaves a *handover* in the plan, and no other cell admits them, or
grants their numbers, until the old one has settled that version or is retired. A handover also waits until the new cell is heard, so that hosts can
always come back from a cell that never started. This also keeps two `--number any` hosts from holding one number after a range has moved.

A cut-off cell cannot tell a moved host from one that only restarted, so either moves or restarts must wait for the cut to end. Letting the matchers'
word lapse was rejected, since hosts could then not restart while the coordinators are down. Holds would not do: a resting host leaves none.

**Cost.** A moved host starts about a second later. It does not start while either matcher of its old cell is silent, unless that cell is retired.

**Tests.** `Handover.*`, and `model/handover.pml`.
