# An upgrade counted hosts twice, and a later restore waited for them

- **Found by** an independent, model-run check of upgrades, which listed it without a cause.
- **How it showed.** Beside hosts of 0.4.0, a `tariff policy restore` left `east/unknown` holding the whole cap, although all three hosts were heard. It did in each of three runs on real processes.
- **Cause.** A matcher of 0.4.0 reports a host by its name, and a new one by its process. For a second after a host had moved between them, both reports were fresh, and it counted as two.
  The census keeps the most lanes that it has heard at once, so it stored six lanes for three. The restore then doubted the other three.
- **Fix.** A name is not heard while a matcher that is heard lists a process under it. It stays in the census as a silent host, until it is dropped as replaced.
- **Cost.** Coordinators keep eight more bytes for each host.
- **Test.** `MatcherBook.AHostThatMovesBetweenMatchersOfTwoReleasesIsHeardOnce`. After the fix, six restores on real processes left nothing stranded.
