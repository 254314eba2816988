tariff_library(tariff_live tariff_admin tariff_net)

# The page's files become string literals, so that the binary needs nothing beside it.
set(assets "")
foreach(name IN ITEMS index.html live.css live.js charts.js dom.js products.js)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/${name})
  file(READ page/${name} text)
  string(APPEND assets "Asset{\"${name}\", R\"asset(${text})asset\"},\n")
endforeach()
file(CONFIGURE OUTPUT live_assets.inc CONTENT "@assets@" @ONLY)
target_include_directories(tariff_live PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
