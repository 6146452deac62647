# The operator's commands on a running cluster.
add_test(NAME operating COMMAND python3 -B -m unittest discover -s operating -t .)
set_tests_properties(operating PROPERTIES TIMEOUT 600 COST 100 WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/tests
                     ENVIRONMENT TOUCHLINE=$<TARGET_FILE:touchline>)
