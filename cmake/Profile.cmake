# `make tuned`: link-time and profile-guided optimisation. It is off by default because it compiles everything twice, and
# runs a fleet in between. Use it where processor time counts (journal/optimised-builds.md).
set(TARIFF_PROFILE "" CACHE STRING "With GCC: `generate` a profile when run, or `use` the one in the build folder")
if(TARIFF_PROFILE)
  set(CMAKE_INTERPROCEDURAL_OPTIMIZATION ON)
  # Code that the training never ran, or ran far less than the scoring loops, must not be optimised for size.
  set(profile_options -fprofile-${TARIFF_PROFILE} -fprofile-partial-training --param=hot-bb-count-ws-permille=999)
  # Threads race on the counters. Warnings are the business of the ordinary build.
  add_compile_options(${profile_options} -fprofile-correction -fno-plt -w)
  add_link_options(${profile_options} -w)
endif()
if(TARIFF_PROFILE STREQUAL generate)
  # For lab/real/profile.h.
  add_link_options(-Wl,--undefined=__gcov_dump)
endif()
