# A host that the policy lacked made four handshakes a second for ever

- **Found by** the developers, who had recorded it in [handshakes](../handshakes.md).
- **Showed as** a TLS handshake with each matcher every 250 ms, for each such host.
- **Cause.** The dialler had one pause for every failure.
- **Fix.** While a peer closes each link right after the handshake, the pause is a tenth of the time for which it has done so, up to 5 s. A restarted host that waits a second
  for its predecessor's link is no slower. An address that is down is still tried four times a second, since that costs a packet and sets how soon service returns.
  So is one whose certificate the dialler itself refuses.
- **Cost.** A node that has been refused for over a minute is back up to 6 s late. Hosts that only wait for the policy [do not back off](waiting-host-joins-late.md).
- **Test:** `DialerTest.BacksOffFromAPeerThatKeepsRefusingAfterTheHandshake`.
