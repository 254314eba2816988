# A renamed dimension kept old models in memory

- **Found by** an independent, model-run check of the fixes to hosts.
- **How it showed.** Three retrainings with the same inputs took a host from 235 to 821 MB.
- **Cause.** The names of open dimensions, which exporters make up, counted as other inputs.
- **Fix.** Only the inputs' names, types and shapes are compared.
- **Cost.** None.
- **Test.** `KeptVersions.*`
