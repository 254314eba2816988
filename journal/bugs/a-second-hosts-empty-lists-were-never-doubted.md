# A second host's empty lists were never doubted

- **Found by** an independent, model-run check of health for each product.
- **How it showed.** One of three accelerators that finished handoffs dropped every item. Callers got its empty lists for as long as it ran.
- **Cause.** A second host's reply counted for nothing, unless it was a failure.
- **Fix.** It counts like any other. A suspect's empty list gives way to the first host's answer, and the suspect is set aside.
- **What is left.** No third host is asked, so nothing proves the fault, and status does not name that host.
- **Test.** `BrokenModelOfASecondHost.*`
