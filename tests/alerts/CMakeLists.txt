# The alert rules, run by Prometheus's own tool on made-up series.
add_test(NAME alerts COMMAND promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts_test.yml)
