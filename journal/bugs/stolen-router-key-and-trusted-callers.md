# Callers are believed, and so is a stolen coordinator's key (open)

- **Found by** the developers, who list these under [what is not protected](../../docs/security.md#what-is-not-protected).
- **A router's key** could pass on a version that was never stored. That is [fixed](a-router-could-make-up-a-version.md). A coordinator's key is the signer's, so nothing can protect against it.
- **Any local user** can call a gateway that lacks `--tls`. No default can stop that and keep documented programs working. The manual's first example is a stock
  client with no key on loopback, of any user: the package's nodes run as a user of their own, and a proxy serves a whole machine. An intruder can run that same program, so
  the bytes, the address and the user that the kernel reports are all ones that the gateway must serve. Only a secret or a list of users tells them apart, and the operator must give either; `--tls` is the first.
  Test, expected to fail: `test_a_local_user_without_a_key_is_not_served`.
- **No fix is possible** for the rest. A request's value and its outcome are known only to its caller, so a false one looks like a true one; shares bound the harm of the first.
  A fresh node knows only its certificates and addresses, so it cannot tell two fleets apart that share them.
