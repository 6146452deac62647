# The alert rules, run by Prometheus's own tool on made-up series.
find_program(promtool_program promtool)
add_test(NAME alerts COMMAND ${promtool_program} test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts_test.yml)
