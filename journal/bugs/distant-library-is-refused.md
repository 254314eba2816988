# A distant caller lost its round trip from the policy's deadline

- **Found by** reading a fix against the manual, before release.
- **How it showed.** A caller 200 ms from its gateways, with a timeout of a second, would have had every request refused.
- **Cause.** The library had begun to cap each timeout at the policy's deadline. That deadline runs at the gateway.
- **Fix.** The cap includes the round trip to the nearest gateway, if that is over a pulse.
- **Test.** `OneLongLink.*`
