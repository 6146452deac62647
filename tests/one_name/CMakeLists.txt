# A shared URL behind HAProxy and behind `touchline up`, and nginx as the CDN. __main__.py plays real players there.
add_test(NAME one_name COMMAND python3 -B -m unittest one_name.test_balancers one_name.test_cdn)
set_tests_properties(one_name PROPERTIES TIMEOUT 400 COST 50 WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/tests
                     ENVIRONMENT TOUCHLINE=$<TARGET_FILE:touchline>)
