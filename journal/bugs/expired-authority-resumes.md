# An expired authority went on making links

**Found by** an independent, model-run check of outside software, and another under stress.

**How it showed.** Five of five new connections were accepted after the authority's end, each with a fresh ticket.

**Cause.** A resumed handshake checked only the leaf's date.

**Fix.** Both ends verify the whole chain again after a resumed handshake. That costs a signature check for each certificate, on the handshakes' own
thread.

**Tests.** `TlsTest.ATicketDoesNotOutliveItsAuthority`.
