# A caller's own depth reached the service

**Found by** an independent, model-run check of Tariff in front of an HTTP service.

**How it showed.** A posted form's `depth=99999` won in PHP, and `?depth[]=99999` in Express. The answer named the depth that Tariff had chosen.

**Cause.** The host removed only exact names, and only from the URL.

**Fix.** It removes each spelling that a stock framework takes for the name, from the query, cookies and a posted form. What it cannot remove without harm gets a 400: a multipart field, or a field inside text that is no JSON. So do 1,000 parameters, past which those frameworks would drop the host's own.
With a top-level `--depth-field`, so does a query parameter of that name whose value may be a depth.

With `--depth-query`, a JSON body's field of the same name stays. Rails and Elasticsearch let the query override it, and elsewhere it may be the caller's data. A service that prefers the body needs `--depth-field`.

**What the first fix broke,** as an independent, model-run review found. It dropped a query's `size=XL` in silence; now that passes. It read an upload's indented lines as folded headers; now only those that continue a `Content-Disposition` count. It rejected curl's JSON with `&k=` in a string; now the `&` is escaped. And `Content-Encoding: UTF-8` was called compressed; now the header only explains a body that is no JSON.

**Tests.** `ServiceRequest.NoFrameworkFinds*`, `*.AParameterNamedLike*`, `*.ACharsetIn*`.
