# Shows that the session store's simulation can tell right from wrong. Each test builds it against a copy of one
# source file with a bug planted in it, and passes only if some seed then breaks a promise.
add_library(sessions_simulation OBJECT ../sessions/simulated_viewers.cpp ../sessions/fault_injector.cpp ../sessions/sim_cluster.cpp
                                     ../sessions/simulation_test.cpp ../sessions/history_checker.cpp
                                     ../sessions/slow_network_test.cpp)
target_include_directories(sessions_simulation PRIVATE ..)
target_link_libraries(sessions_simulation PUBLIC touchline_sessions GTest::gtest_main)

set(cases Simulation.*)
function(plant_bug name file right wrong symptom)
  set(original ${CMAKE_SOURCE_DIR}/src/sessions/${file})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${original})
  touchline_replaceable(sessions ${original})
  file(READ ${original} source)
  string(REPLACE "${right}" "${wrong}" planted "${source}")
  if(planted STREQUAL source)
    message(FATAL_ERROR "cannot plant ${name}: ${file} no longer contains '${right}'")
  endif()
  file(CONFIGURE OUTPUT ${name}.cc CONTENT "@planted@" @ONLY)
  # The linker takes these symbols before it looks in the session store's library.
  add_executable(planted_${name} ${CMAKE_CURRENT_BINARY_DIR}/${name}.cc)
  target_compile_options(planted_${name} PRIVATE -w)
  target_link_libraries(planted_${name} PRIVATE sessions_simulation)
  add_test(NAME planted_${name} COMMAND planted_${name} --gtest_filter=${cases})
  set_tests_properties(planted_${name} PROPERTIES ENVIRONMENT TOUCHLINE_SEEDS=300
                                                  PASS_REGULAR_EXPRESSION "seed [0-9]+: (${symptom})")
endfunction()

set(stale "a (lease|read|change) ")
set(lost "runs read|totals as of")
plant_bug(confirms_before_flush storage/write_ahead_log.cpp "if (idle()) {" "if (true) {" "${stale}|${lost}")
# A witness can report that loss before any viewer meets it, and it is the viewers' checks that are on trial.
set_property(TEST planted_confirms_before_flush APPEND PROPERTY ENVIRONMENT TOUCHLINE_ALLOW_REPORTED_LOSS=1)
plant_bug(no_lease client/lease_table_rounds.cpp "sent_ms + lease_ms" "sent_ms + 1000 * lease_ms" "a lease ")
plant_bug(recovering_replica_votes replica/replica_server.cpp "if (!counts) {" "if (false) {" "${stale}|${lost}")
plant_bug(late_change_is_written client/preference_change.cpp "granted && self->still_wanted()" "granted"
          "a change undid")
plant_bug(attempts_are_not_ordered model/session_control.cpp "return held != attempts.end() &&" "return false &&"
          "a change undid")

# Random faults seldom line up for this one, so it has a history of its own.
set(cases ALateFlush.*)
plant_bug(roll_call_ignores_restarts client/flush_quorum.cpp "reply.incarnation() == incarnations_[from]" "true" "")
set_tests_properties(planted_roll_call_ignores_restarts PROPERTIES PASS_REGULAR_EXPRESSION "a forgotten flush counted")
