# Padding escaped the limit on a run's memory

- **Found by** an independent, model-run check of clients and connectors, by reading.
- **How it showed.** One item with 40,000 values made a host build 160 MB for a model of `[1000, ?]`. A request of 1 MiB could ask for gigabytes.
- **Cause.** The limit of 128 MiB counted only the context, and only for real items.
- **Fix.** It counts all that a run holds beyond what its requests sent.
- **Cost.** Such a request is malformed.
- **Test.** `test_padding_counts_against_the_limit_of_a_run`
