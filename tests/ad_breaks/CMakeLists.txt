# Ad breaks on a running cluster. __main__.py plays one in real players.
add_test(NAME ad_breaks COMMAND python3 -B -m unittest ad_breaks.test_breaks)
add_test(NAME ad_cues COMMAND python3 -B -m unittest ad_breaks.test_cues)
set_tests_properties(ad_breaks ad_cues PROPERTIES TIMEOUT 600 COST 100 WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/tests
                     ENVIRONMENT TOUCHLINE=$<TARGET_FILE:touchline>)
