# `make tuned`. A host wakes with cold caches, so it gains most from having its busy code on few pages.
set(TARIFF_PROFILE "" CACHE STRING "With GCC: `generate` a profile when run, or `use` the one in the build folder")
if(TARIFF_PROFILE)
  set(CMAKE_INTERPROCEDURAL_OPTIMIZATION ON)
  # Threads race on the counters. Warnings are the business of the ordinary build.
  add_compile_options(-fprofile-${TARIFF_PROFILE} -fprofile-correction -fno-plt -w)
  add_link_options(-fprofile-${TARIFF_PROFILE} -w)
endif()
