# The main job, briefly. It must keep up in real time, so it has cores to itself.
add_test(NAME main_job COMMAND python3 -B -m main_job $<TARGET_FILE:touchline> --viewers 20 --segments 16)
set_tests_properties(main_job PROPERTIES TIMEOUT 600 LABELS alone
                     WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/tests)
