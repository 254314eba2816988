# A product that was named like a scorer took the requests of `default`

- **Found by** an independent, model-run check of a fleet that teams share.
- **Cause.** A layout's hash takes in a product's name as it does a scorer's, and leaves out the name `default`. Work was matched by that hash alone.
- **Fix.** Work is matched by its product's name. A product whose layout would equal that of `default` gets another. Changing every hash would have voided the receipts that callers hold.
- **Cost.** None.
- **Test.** `Pipelines.TellDefaultFrom*`
