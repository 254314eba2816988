# Padded receipts filled a gateway's memory

- **Found by** an independent, model-run check under odd inputs.
- **How it showed.** With the coordinators out of reach, 100 reports of padded receipts made a gateway hold 473 MB.
- **Cause.** The outbox counted a sample's encoded size, but kept the parsed object with the capacity of its discarded fields.
- **Fix.** It keeps a copy, and counts the object's own size too. A receipt also no longer brings in fields that only a host measures.
- **Test.** `Outbox.KeepsNoneOfASamplesSpareCapacity`
