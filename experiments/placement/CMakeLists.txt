add_library(placement_rivals OBJECT EXCLUDE_FROM_ALL rivals.cpp)
target_link_libraries(placement_rivals PUBLIC touchline_placement)

add_executable(simulate_cascade EXCLUDE_FROM_ALL cascade.cpp)
target_include_directories(simulate_cascade PRIVATE ${CMAKE_SOURCE_DIR}/tests)
target_link_libraries(simulate_cascade PRIVATE placement_rivals)

# The whole program, with one source file of its own linked in place of the product's.
function(touchline_variant name source)
  add_executable(${name} EXCLUDE_FROM_ALL ${source} $<TARGET_OBJECTS:touchline> $<TARGET_OBJECTS:command_line>)
  target_link_libraries(${name} PRIVATE ${ARGN} touchline_all)
endfunction()

# A losing design of placement, chosen by the environment variable PLACEMENT_DESIGN.
touchline_replaceable(placement ${CMAKE_SOURCE_DIR}/src/placement/placement_service.cpp)
touchline_variant(touchline_rival rival_edges.cpp placement_rivals)
