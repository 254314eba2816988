# The longest tests are among these, so they start first.
set(test_properties COST 100)
tariff_test(sim_test tariff_sim tariff_rivals tariff_whatif tariff_check)
