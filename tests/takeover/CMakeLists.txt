# Real players through a backup encoder's takeover. __main__.py has the full form.
add_test(NAME takeover COMMAND python3 -B -m takeover $<TARGET_FILE:touchline> --short)
# Four players and two encoders must keep up in real time, so it has cores to itself.
set_tests_properties(takeover PROPERTIES TIMEOUT 600 LABELS alone
                     WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/tests)
