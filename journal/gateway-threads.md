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

## How the parts were settled

- **When.** Threads double once one is over 60% busy and their mean is over 30%. They double twice if all are full, since a full thread hides the demand. The mean keeps one busy connection from starting threads without end.
  None starts while threads wait for cores, where smaller turns would only cost more. None stops, which is the simple choice: after a surge a request costs more than it need.
- **Moving callers.** A connection with open calls cannot change threads. So each growth sends `GOAWAY`, on which gRPC channels connect again. The library's stream never ends, so pulses state the number of threads,
  and it makes a new set of links before it retires the old. It takes turns among processes first, since otherwise the gateway that grew first would draw more, and grow again.
- **One gateway.** Threads share a name and the mark that tells namesakes apart. The first adds up the reports and states the oldest version, so a change is not called applied while a thread lacks it. That can delay `--wait` by a second.
- **Memory.** Fixed parts of `--memory-mb` would shrink under a thread just as it was overloaded. So threads keep one sum, and each writes to it only after a change of 256 KiB. When buffers are short, only threads with more than an equal part give any up.
- **Value models** were promised one thread. `ForThread` makes another, and without it the gateway stays as it was.

`node/threads` knows nothing of gateways. A matcher could use it with a name for each thread, but hosts must then reach a given thread, which needs a port for each or a name in the handshake. That was not built.
