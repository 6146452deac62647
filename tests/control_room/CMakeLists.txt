# The control room in Chromium, against a real cluster. It needs `npm ci`.
find_program(node_program node REQUIRED)
add_test(NAME control_room COMMAND ${node_program} --test ${CMAKE_CURRENT_SOURCE_DIR}/control_room.test.js)
set_tests_properties(control_room PROPERTIES ENVIRONMENT TOUCHLINE_PROGRAM=$<TARGET_FILE:touchline> TIMEOUT 400)
