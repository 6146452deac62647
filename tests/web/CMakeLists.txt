# The player module alone, and then real players (Chromium and ffmpeg) against real clusters. They need `npm ci`.
foreach(name session adaptation patience playlist player player_buffer paused_viewer player_commentary watch_choices watch_page watch_states watch_match match_api stock_players stock_faults real_video low_latency default_deadlines receipts cdn cdn_tokens dash blackout rewind seeking on_air pictures defaults http2 protection package openapi)
  add_test(NAME web_${name} COMMAND node --test ${CMAKE_CURRENT_SOURCE_DIR}/${name}.test.js)
  set_tests_properties(web_${name} PROPERTIES ENVIRONMENT TOUCHLINE_PROGRAM=$<TARGET_FILE:touchline> TIMEOUT 400 COST 100)
endforeach()
# The longest start first of those that share the machine.
set_tests_properties(web_player_commentary web_stock_players web_watch_states PROPERTIES COST 200)
set_tests_properties(web_player_commentary PROPERTIES TIMEOUT 600)
# These must keep up in real time, so each has cores to itself.
set_tests_properties(web_player web_real_video web_default_deadlines PROPERTIES LABELS alone)
