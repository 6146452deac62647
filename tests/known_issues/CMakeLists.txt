# Open bugs that no cheaper test shows. docs/known-issues.md lists them.
foreach(suite admission)
  add_test(NAME known_issues.${suite} COMMAND python3 -B -m unittest known_issues.test_${suite})
  set_tests_properties(known_issues.${suite} PROPERTIES TIMEOUT 600 COST 100 WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/tests
                       ENVIRONMENT TOUCHLINE=$<TARGET_FILE:touchline>)
endforeach()
