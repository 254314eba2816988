# One hung model server delayed the checks of all models

- **Found by** an independent, model-run check of the models.
- **How it showed.** While the server of six optional models was paused, a stall of 1 s at the baseline's server got all requests refused for 21 s.
- **Cause.** One thread looked at every model in turn, and waited 4 s for each of the six.
- **Fix.** Each server has a thread for its own models. A changed spec is taken up when that model's look has ended.
- **Cost.** A thread for each address of a server that the host has used.
- **Test.** `test_a_server_that_hangs_in_a_check*`
