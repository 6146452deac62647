# What playlists and manifests list, against what a real cluster serves.
foreach(suite ChangingTracks Windows KnownIssues)
  add_test(NAME listings.${suite} COMMAND python3 -B -m unittest listings.test_listings.${suite})
  set_tests_properties(listings.${suite} PROPERTIES TIMEOUT 600 COST 60 WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/tests
                       ENVIRONMENT TOUCHLINE=$<TARGET_FILE:touchline>)
endforeach()
