# A shared key could take a running node's name

- **Found by** the developers, who had listed it under "What is not protected".
- **How it showed.** A second host in one name got work beside the first. A router's reports and holdings were believed, whatever name they bore.
- **Cause.** A name was only what a hello or a report said.
- **Fix.** At each matcher, coordinator and relay, the first live process keeps a name. See [what a shared key can do](../stolen-keys.md), which also has what is left.
- **Tests.** `HostNamesakes.*`, `RouterNamesakes.*`, and `test_a_second_host_with_the_shared_key*` on real processes.
