# Five tests of silent nodes held on one seed only

Each passed on seed 1 of 0.5.0, and failed once unrelated changes had moved the timing. All figures are simulated.
