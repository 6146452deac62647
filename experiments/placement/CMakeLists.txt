add_library(placement_rivals OBJECT EXCLUDE_FROM_ALL rivals.cpp)
target_link_libraries(placement_rivals PUBLIC touchline_placement)

add_executable(simulate_cascade EXCLUDE_FROM_ALL cascade.cpp)
target_include_directories(simulate_cascade PRIVATE ${CMAKE_SOURCE_DIR}/tests)
target_link_libraries(simulate_cascade PRIVATE placement_rivals)

# The whole program, with one source file of its own linked in place of the product's.
function(touchline_variant name source)
  add_executable(${name} EXCLUDE_FROM_ALL ${source} $<TARGET_OBJECTS:touchline>)
  target_link_libraries(${name} PRIVATE ${ARGN} touchline_all)
endfunction()

# A losing design of placement, chosen by the environment variable PLACEMENT_DESIGN.
touchline_variant(touchline_rival rival_edges.cpp placement_rivals)

# Late against plain: the product, with another limit on how long a viewer waits for a composite.
function(touchline_patience name patience_ms)
  set(original ${CMAKE_SOURCE_DIR}/src/render/source_cache.cpp)
  add_custom_command(OUTPUT ${name}.cpp DEPENDS ${original} VERBATIM
    COMMAND sed -E "s/(millis (live|least|catch_up)_patience_ms =) [0-9]+/\\1 ${patience_ms}/" ${original} > ${name}.cpp)
  touchline_variant(${name} ${name}.cpp)
endfunction()
touchline_patience(touchline_never_late 280)
touchline_patience(touchline_never_plain 60000)
