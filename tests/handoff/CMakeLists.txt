tariff_test(handoff_test tariff_sim tariff_rivals tariff_check)
target_sources(handoff_test PRIVATE ../failures/trial.cc ../failures/machines.cc)
