# The HTTP port missed seven requirements of RFC 9110 and 9112

**Found by** an independent, model-run check of Tariff in front of an HTTP service.

**How it showed.** They concerned absolute targets, a missing or repeated `Host`, chunks in HTTP/1.0, the body of a 431 to a HEAD, `Via` and `Date`. None gave a wrong answer.

**Cause.** The parser leaves these to its user.

**Fix.** The gateway now keeps each.

**Cost.** A request of HTTP/1.1 without `Host` gets a 400. With its stock settings, nginx as a service compresses no response to a request with `Via`.

**Tests.** `HttpFrontTest.KeepsToTheRfcs`, `HttpFrontTest.NamesWhatIsWrong*`.
