# A gateway on many cores

## The problem

A gateway had one thread. An operator had to run a process for each core, each with a number and a port, and a surge of unary calls past one core's limit [could only be refused](request-costs.md#past-the-limit).

## Options

Only the first was built. The others were rejected on figures that we already had.

| design | for | against |
| --- | --- | --- |
| a whole role on each thread, started under load: **chosen** | no request crosses threads, and the role stays a state machine | callers must connect again to reach a new thread |
| the same, all started at once | nothing moves | every link beats: the 40 gateways of `many_sites` would be 480 on 12 cores, and a light thread takes 200 µs a request, not 6 |
| sockets on one thread, and roles on others | one connection can use many cores | TLS, the kernel and HTTP/2 are nearly half of a unary call, so it ends at about two cores |
| `SO_REUSEPORT` | no thread deals sockets | its hash leaves a third of 8 threads without any of 8 connections, and a second process could take the port unnoticed |

## What it carries

    PYTHONPATH=tests/e2e /usr/bin/python3 bench/forwarding/ceiling.py gateway8:unary --rates 1000000 --in-flight 12000

These are closed loops, with 3,000 or 4,000 open on one core. Each row is three fleets on a 32-core EPYC virtual machine that ran nothing else, with callers, matchers and hosts on 24 of the cores.
A fleet with several cores made three runs of 2 s, and its threads started during the first. No answer was late, and no call failed.

| | thousands of answers a second | µs each | refused in a run | the first run: thousands a second; refused |
| --- | --- | --- | --- | --- |
| unary, 1 core | 63, 76, 75 | 13.0 to 14.6 | 2 to 10,738 | |
| unary, 8 cores | 436 to 472 | 16.1 to 17.6 | 0 to 22,106 | 327 to 372; 59,000 to 160,000 |
| library, 1 core | 110, 147, 135 | 6.8 to 9.1 | 0 | |
| library, 4 cores | 348 to 378 | 10.1 to 11.0 | 0 to 612 | 309 to 356; 4,500 to 92,000 |

By medians, 8 cores carry 6.1 times what one does, where the aim was 6.5, and 4 carry 2.7 times from the library. All threads were full, so the loss is in the time that a request takes.
We suspect the fuller machine, whose cores share caches, and did not confirm it. The machine is too small to load 8 cores from the library.

## How the parts were settled

- **When.** Threads double once one is over 60% busy and their mean is over 30%. They double twice if all are full, since a full thread hides the demand. The mean keeps one busy connection from starting threads without end.
  None starts while threads wait for cores, where smaller turns would only cost more. None stops, which is the simple choice: after a surge a request costs more than it need.
- **Moving callers.** A connection with open calls cannot change threads. So each growth sends `GOAWAY`, on which gRPC channels connect again. The library's stream never ends, so pulses state the number of threads,
  and it makes a new set of links before it retires the old. It takes turns among processes first, since otherwise the gateway that grew first would draw more, and grow again.
- **One gateway.** Threads share a name and the mark that tells namesakes apart. The first adds up the reports and states the oldest version, so a change is not called applied while a thread lacks it. That can delay `--wait` by a second.
- **Memory.** Fixed parts of `--memory-mb` would shrink under a thread just as it was overloaded. So threads keep one sum, and each writes to it only after a change of 256 KiB. When buffers are short, only threads with more than an equal part give any up.
- **Value models** were promised one thread. `ForThread` makes another, and without it the gateway stays as it was.

`node/threads` knows nothing of gateways. A matcher could use it with a name for each thread, but hosts must then reach a given thread, which needs a port for each or a name in the handshake. That was not built.
