# `tariff rank` failed on a report that was accepted

- **Found by** the maintainers, while recording a release's data.
- **How it showed.** It exited 2 with an empty message.
- **Cause.** Any response but an answer or a refusal was taken for an error.
- **Fix.** An accepted report exits 0.
- **Test.** `test_the_command_delivers_a_report`
