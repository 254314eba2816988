set(TARIFF_SANITIZE "" CACHE STRING "Clang's sanitizers to build with, with commas between")
if(TARIFF_SANITIZE)
  # Warnings are the business of the ordinary build, and of clang-tidy.
  add_compile_options(-fsanitize=${TARIFF_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer -O1 -w)
  if(TARIFF_SANITIZE STREQUAL "address,undefined")
    add_compile_options(-fsanitize-ignorelist=${CMAKE_CURRENT_LIST_DIR}/unchecked-pointers.txt)
  endif()
  add_link_options(-fsanitize=${TARIFF_SANITIZE})
endif()
