# Who may use a plaintext port

## The problem

A gateway or proxy on loopback took plaintext from every user of the machine. Such a caller states its own value and reports outcomes, so it could take depth from the others and teach the model.
Through a proxy it also acted with the proxy's key. The `--http` pages showed the whole fleet to anyone.

## Options

| option | why it lost |
| --- | --- |
| TLS by default | It breaks every loopback caller, the first example, and the point of the proxy, which is that stock clients need no setup. |
| Plaintext only on a Unix socket with a group | It breaks them too, and some gRPC clients, browsers and Prometheus cannot dial one. |
| A firewall rule on the owner | It needs root, and leaves the default unsafe. |
| Read `/proc/net/tcp` | It scans every socket of the machine for each connection. |
| **Ask the kernel who owns the other end** (`sock_diag`) | Chosen. It is one lookup in a hash table, needs no privilege, and changes nothing for a caller that runs as the daemon's user. |

## Traps

- **A closed socket reads as root's.** A caller could send a report and close before the accept. The table then gives user 0 and inode 0, so the inode is checked. `PeerUserTest.IsNobodyOnceThatHasClosed` shows it.
- If the connection is gone, the lookup falls back to a listener on that port. That is refused too.
- gRPC dials IPv4 addresses from an IPv6 socket. The IPv4 lookup finds it, and a test does the same.
- A socket that is bound to an interface, as by `curl --interface lo`, is found only if the lookup names that. We first refused such callers, even root.
- A kernel without `tcp_diag` answers as if there were no such socket. We first dropped those connections silently, as ended. They are now refused with a warning.
- The table gives a user but no groups. Membership comes from the user database, which can be a server, so it is asked off the loop and remembered for 5 s.
  A container's user is in no such database, which is why there is `--local-users` beside the group.

## What is left

A refused gRPC caller sees only a closed connection, as with a bad certificate, and the daemon's log names the user and the flags. To answer each call with `PERMISSION_DENIED` would let that user hold connections and memory.
Pages do answer with a 403 and the reason.
