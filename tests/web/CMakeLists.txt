# The player module alone, and then real players (Chromium and ffmpeg) against real clusters. They need `npm ci`.
find_program(node_program node REQUIRED)
foreach(name session player watch_page watch_states match_api stock_players real_video low_latency)
  add_test(NAME web_${name} COMMAND ${node_program} --test ${CMAKE_CURRENT_SOURCE_DIR}/${name}.test.js)
  set_tests_properties(web_${name} PROPERTIES ENVIRONMENT TOUCHLINE_PROGRAM=$<TARGET_FILE:touchline> TIMEOUT 400)
endforeach()
# The longest starts first.
set_tests_properties(web_player PROPERTIES COST 200)
# Its live encoder must keep up, so it has the machine to itself.
set_tests_properties(web_real_video PROPERTIES RUN_SERIAL ON)
