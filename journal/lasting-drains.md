# A drain lasts until `undrain`

**The problem.** A host without a name was called `MACHINE-PID`. Drained and then killed, it served again under a new name while the policy still listed the drain.
And the planner ended any named host's drain after five minutes' absence, which is less than a repair takes. Both put a faulty host back to work unasked.

**The name** is now the machine's, whole: two machines may differ only in their domains. A machine's second host exits, and asks for `--name`.

| option for the second host | why not |
| --- | --- |
| The first free of `MACHINE`, `MACHINE-2`, ... | Two hosts that restart in the other order swap their drains. |
| A hash of its flags. | An edit of a flag ends the drain, and two hosts may have the same flags. |
| Leave it to the matchers' rule for namesakes. | The second host would idle behind a warning. That rule still covers two machines of one name. |
| A lock file beside the session. | Each systemd unit has its own folder and user. The lock is an abstract socket address, keyed by the name and the authority. |

**Drains that 0.5.0 stored** name a process, and the upgrade itself restarts that. A matcher now takes the drain of `rank-4242` to hold the host that is named after the machine `rank`.
But `rank-2` is just what an operator would call that machine's second host, and its drain must not hold the first. No rule on the digits can tell these apart, so the state lists the drains
that later coordinators made for later hosts, and only the others are read loosely. The list is outside the policy, which commands of 0.5.0 would otherwise refuse to edit.
One mistake remains, on the safe side: if 0.5.0 stored the drain of a host that was really named `rank-2`, it also holds an unnamed one on `rank`, until it is undrained and made again.

Having the planner rewrite such drains lost: it cannot tell a process id either, and the host would serve until the rewrite was stored. Hosts cannot apply the rule themselves, since their slices list no drains.
So matchers are upgraded before hosts.

**Piling up.** No timer can tell a machine that an autoscaler removed from one in repair. Removing a host needs only SIGTERM, and `tariff undrain --gone` clears what is left, when an operator asks.
