# The control room in Chromium, against a real cluster. It needs `npm ci`.
foreach(name control_room page)
  add_test(NAME control_room.${name} COMMAND node --test ${CMAKE_CURRENT_SOURCE_DIR}/${name}.test.js)
  set_tests_properties(control_room.${name} PROPERTIES
                       ENVIRONMENT TOUCHLINE_PROGRAM=$<TARGET_FILE:touchline> TIMEOUT 400 COST 100)
endforeach()
