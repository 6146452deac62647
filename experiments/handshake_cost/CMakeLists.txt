# Built only on request: cmake --build build/release --target handshake_cost
add_executable(handshake_cost EXCLUDE_FROM_ALL handshake_cost.cpp)
target_link_libraries(handshake_cost PRIVATE touchline_all)
