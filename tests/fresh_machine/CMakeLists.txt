add_test(NAME fresh_machine COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run)
