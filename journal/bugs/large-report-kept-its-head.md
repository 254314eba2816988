# A large report kept only its head

- **Found by** an independent, model-run check under odd inputs.
- **How it showed.** 2,100 outcomes with the clicks first were accepted and 1,158 were kept. Status gave a lift of 25%, with a tight interval, where
  it was 90%.
- **Cause.** An outbox dropped all that followed its first 512 KiB.
- **Fix.** An outbox holds 8 MiB, shuffles its samples and sends 512 KiB at a time. Past its bound it thins by chance, and the rest weigh more. The
  shuffle also keeps the fit from taking a sorted report for a drift in time. It costs each gateway, relay and coordinator up to 8 MiB.
- **Test.** `Outbox.SendsTheLargestReportWholeAndInNoOrder`, `Outbox.ThinsAFloodWithoutBiasOverTwoHops`
