# A depth that was as dear as its caller said was run again and again

- **Found by** an independent, model-run check of the hosts' fixes.
- **How it showed.** A depth of 600 ms, stated as such, got about 15% of all requests refused on two gRPC hosts. 0.2.0 refused none.
- **Cause.** After 32 answers without a scorer its statement is divided by 8. The step is then called whole, and ends after the answer, so nothing
  corrects that.
- **Fix.** A statement stands. Single probes are planned at the policy's figure and begin with a short call, and each wait between them is eight times
  the last. A call that outlasts its request is reported as being as dear as feared. The same load now has none of 600 refused.
- **Tests.** `Statements.AScorerThatIsTrulyTooDearIsSeldomProbed`, `Statements.AScorerThatIsTrulyTooDearStaysDear*`, `HostProbes.*`
