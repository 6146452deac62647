# Built only on request: cmake --build build/release --target band_slices
add_executable(band_slices EXCLUDE_FROM_ALL main.cpp)
target_include_directories(band_slices PRIVATE ${CMAKE_SOURCE_DIR}/tests)
target_link_libraries(band_slices PRIVATE touchline_all GTest::gtest)
