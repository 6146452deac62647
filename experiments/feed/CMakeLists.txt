add_executable(feed_fault_table EXCLUDE_FROM_ALL fault_table.cpp)
target_include_directories(feed_fault_table PRIVATE ${CMAKE_SOURCE_DIR}/tests)
target_link_libraries(feed_fault_table PRIVATE ${touchline_layers})
