tariff_test(stage_test tariff_sim tariff_policy_file tariff_rivals tariff_check)
target_sources(stage_test PRIVATE ../failures/trial.cc ../failures/machines.cc)
