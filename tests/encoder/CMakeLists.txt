# Real ffmpeg against a running cluster. __main__.py has the ten-minute form of the second.
find_package(Python3 3.11 COMPONENTS Interpreter)
if(NOT Python3_FOUND)
  return()
endif()

add_test(NAME encoder.uploads COMMAND Python3::Interpreter -B -m unittest encoder.test_uploads)
add_test(NAME encoder.tracks COMMAND Python3::Interpreter -B -m unittest encoder.test_tracks)
add_test(NAME encoder.ingest COMMAND Python3::Interpreter -B -m unittest encoder.test_ingest)
add_test(NAME encoder.parts COMMAND Python3::Interpreter -B -m unittest encoder.test_parts)
add_test(NAME encoder.faults COMMAND Python3::Interpreter -B -m encoder $<TARGET_FILE:touchline> --seconds 30)
set_tests_properties(encoder.uploads encoder.tracks encoder.ingest encoder.parts encoder.faults
                     PROPERTIES TIMEOUT 600
                     WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/tests
                     ENVIRONMENT TOUCHLINE_PROGRAM=$<TARGET_FILE:touchline>)
