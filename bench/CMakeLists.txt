add_executable(touchline_bench_backend backend.cpp peer_feed.cpp)
add_executable(touchline_bench_lean lean/main.cpp lean/worker.cpp peer_feed.cpp)
add_executable(touchline_bench_bare bare_server.cpp)
add_executable(touchline_bench main.cpp contenders.cpp results.cpp search.cpp server_meter.cpp stage.cpp
               trial.cpp)
touchline_embed(touchline_bench peer_configs bench/h2o.conf bench/nginx.conf bench/nginx_hold.lua bench/varnish.vcl)
foreach(program touchline_bench touchline_bench_backend touchline_bench_bare touchline_bench_lean)
  target_link_libraries(${program} PRIVATE touchline_all)
endforeach()
target_link_libraries(touchline_bench_backend PRIVATE touchline_allocator)
target_link_libraries(touchline_bench_lean PRIVATE touchline_allocator)
add_library(touchline_bench_lines MODULE viewer_lines.cpp)
set_target_properties(touchline_bench_lines PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
add_dependencies(touchline_bench touchline touchline_bench_backend touchline_bench_bare touchline_bench_lean
                 touchline_bench_lines)

add_executable(touchline_pixel_bench pixels/main.cpp)
target_include_directories(touchline_pixel_bench PRIVATE ${CMAKE_SOURCE_DIR}/tests)
target_link_libraries(touchline_pixel_bench PRIVATE touchline_all GTest::gtest)

add_executable(touchline_fill_ledger fill_ledger.cpp)
target_link_libraries(touchline_fill_ledger PRIVATE touchline_sessions)

add_executable(touchline_bench_viewers cores/viewers.cpp cores/line.cpp cores/http2_line.cpp)
target_link_libraries(touchline_bench_viewers PRIVATE touchline_http touchline_model)
add_dependencies(touchline_bench touchline_bench_viewers)
