# Built only on request: cmake --build build/release --target mesh_link
add_executable(mesh_link EXCLUDE_FROM_ALL mesh_link.cpp)
target_link_libraries(mesh_link PRIVATE touchline_all)
