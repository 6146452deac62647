# The short form of the independent check. PROMISES.md has the long one.
function(independent_test name)
  add_test(NAME independent.${name} COMMAND python3 -B -m ${ARGN}
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/tests)
  set_tests_properties(independent.${name} PROPERTIES
                       TIMEOUT 600 COST 100 ENVIRONMENT TOUCHLINE_PROGRAM=$<TARGET_FILE:touchline>)
endfunction()

independent_test(judge unittest independent.selftest.test_judge independent.selftest.test_order
                 independent.selftest.test_limits independent.selftest.test_video independent.selftest.test_overload
                 independent.selftest.test_contract)
independent_test(conformance unittest independent.conformance.test_publishing
                 independent.conformance.test_watching independent.conformance.test_counting)
independent_test(up unittest independent.conformance.test_up)
independent_test(faults independent run $<TARGET_FILE:touchline> --sites 5 --machines 1 --viewers 60
                 --excuse-busy-host --cases frozen_site_wakes_after_changes_elsewhere
                 dead_sites_receipt_acknowledged_at_two_others two_neighbouring_sites_die whole_cluster_restarts)
if(CMAKE_BUILD_TYPE STREQUAL Release)  # the cases starve a program of that speed
  foreach(suite overload quotas)
    independent_test(known_issue_${suite} unittest independent.conformance.test_overload.KnownIssue.test_${suite})
    set_tests_properties(independent.known_issue_${suite} PROPERTIES PROCESSORS 2 COST 200)
  endforeach()
endif()
