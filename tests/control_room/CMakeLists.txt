# The control room in Chromium, against a real cluster. It needs `npm ci`.
find_program(node_program node REQUIRED)
foreach(name control_room page)
  add_test(NAME control_room.${name} COMMAND ${node_program} --test ${CMAKE_CURRENT_SOURCE_DIR}/${name}.test.js)
  set_tests_properties(control_room.${name} PROPERTIES
                       ENVIRONMENT TOUCHLINE_PROGRAM=$<TARGET_FILE:touchline> TIMEOUT 400)
endforeach()
