add_library(placement_rivals OBJECT EXCLUDE_FROM_ALL rivals.cpp)
target_link_libraries(placement_rivals PUBLIC touchline_assembly)

add_executable(simulate_cascade EXCLUDE_FROM_ALL cascade.cpp)
target_include_directories(simulate_cascade PRIVATE ${CMAKE_SOURCE_DIR}/tests)
target_link_libraries(simulate_cascade PRIVATE placement_rivals)

# The whole program with a losing design in its edges, chosen by the environment variable PLACEMENT_DESIGN.
add_executable(touchline_rival EXCLUDE_FROM_ALL rival_edges.cpp ${cli_sources})
target_link_libraries(touchline_rival PRIVATE placement_rivals ${touchline_layers})
target_compile_definitions(touchline_rival PRIVATE TOUCHLINE_VERSION="${PROJECT_VERSION}")
