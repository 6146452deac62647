# Real ffmpeg against a running cluster. __main__.py has the ten-minute form of the second.
add_test(NAME encoder.uploads COMMAND python3 -B -m unittest encoder.test_uploads)
add_test(NAME encoder.tracks COMMAND python3 -B -m unittest encoder.test_tracks)
add_test(NAME encoder.master COMMAND python3 -B -m unittest encoder.test_master)
add_test(NAME encoder.ingest COMMAND python3 -B -m unittest encoder.test_ingest)
add_test(NAME encoder.playlists COMMAND python3 -B -m unittest encoder.test_playlists.Playlists)
add_test(NAME encoder.read_timeout COMMAND python3 -B -m unittest encoder.test_playlists.ReadTimeout)
foreach(suite redialling hls_sources carriage subtitles names screens)
  add_test(NAME encoder.${suite} COMMAND python3 -B -m unittest encoder.test_${suite})
endforeach()
add_test(NAME encoder.restore COMMAND python3 -B -m unittest encoder.test_restore)
add_test(NAME encoder.parts COMMAND python3 -B -m unittest encoder.test_parts)
add_test(NAME encoder.default_deadlines COMMAND python3 -B -m unittest encoder.test_default_deadlines)
add_test(NAME encoder.rotation COMMAND python3 -B -m unittest encoder.test_rotation)
foreach(group OwnTimes Timestamps Dropouts Pictures PartTarget)
  add_test(NAME encoder.sources.${group} COMMAND python3 -B -m unittest encoder.test_sources.${group})
endforeach()
add_test(NAME encoder.faults COMMAND python3 -B -m encoder $<TARGET_FILE:touchline> --seconds 30)
get_directory_property(suites TESTS)
set_tests_properties(${suites} PROPERTIES TIMEOUT 600 COST 100
                     WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/tests
                     ENVIRONMENT TOUCHLINE_PROGRAM=$<TARGET_FILE:touchline>)
# These must keep up in real time, so each has cores to itself.
set_tests_properties(encoder.default_deadlines encoder.read_timeout PROPERTIES LABELS alone)
