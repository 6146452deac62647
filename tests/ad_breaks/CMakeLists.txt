# Ad breaks on a running cluster. __main__.py plays one in real players.
add_test(NAME ad_breaks COMMAND python3 -B -m unittest ad_breaks.test_breaks)
set_tests_properties(ad_breaks PROPERTIES TIMEOUT 600 COST 100 WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/tests
                     ENVIRONMENT TOUCHLINE=$<TARGET_FILE:touchline>)
