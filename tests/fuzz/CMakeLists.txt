# Every build compiles the fuzzers, so that they cannot rot. `make fuzz` links and runs them.
file(GLOB sources CONFIGURE_DEPENDS *_fuzz.cc)
add_custom_target(fuzz)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  if(TARIFF_SANITIZE MATCHES fuzzer)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    # Each starts from what it found before, and from the example policy.
    add_custom_target(run_${name}
      COMMAND ${CMAKE_COMMAND} -E make_directory ${name}_corpus
      COMMAND ${name} ${name}_corpus -seed_inputs=${PROJECT_SOURCE_DIR}/deploy/policy.toml
              -max_total_time=$$FUZZ_SECONDS -timeout=20 -verbosity=0 -print_funcs=0 -print_final_stats=1)
    add_dependencies(fuzz run_${name})
  else()
    add_library(${name} OBJECT ${source})
  endif()
  target_link_libraries(${name} PRIVATE tariff_admin tariff_frame tariff_net tariff_policy_file tariff_service)
endforeach()
