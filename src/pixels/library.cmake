# The modules that modules.h describes. Each is a folder of src/.
function(touchline_module name)
  file(GLOB sources CONFIGURE_DEPENDS src/${name}/*.cpp)
  add_library(touchline-${name} MODULE ${sources})
  set_target_properties(touchline-${name} PROPERTIES PREFIX "" CXX_VISIBILITY_PRESET hidden
                        LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
  target_include_directories(touchline-${name} PRIVATE src)
  target_link_libraries(touchline-${name} PRIVATE ${ARGN})
  add_dependencies(touchline_pixels touchline-${name})
  install(TARGETS touchline-${name} DESTINATION lib/touchline)
endfunction()

touchline_module(painter PkgConfig::drawing nlohmann_json::nlohmann_json)
touchline_module(decoder PkgConfig::avcodec PkgConfig::xxhash)
