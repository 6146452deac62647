# Built only on request: cmake --build build/release --target compare_stores ledger_cost
add_executable(ledger_cost EXCLUDE_FROM_ALL ledger_cost.cpp ${CMAKE_SOURCE_DIR}/tests/sessions/sim_cluster.cpp)
target_include_directories(ledger_cost PRIVATE ${CMAKE_SOURCE_DIR}/tests)
target_link_libraries(ledger_cost PRIVATE touchline_sessions)

# Needs Debian's liblmdb-dev and librocksdb-dev, which the product does not.
find_library(lmdb lmdb)
find_library(rocksdb rocksdb)
if(lmdb AND rocksdb)
  add_executable(compare_stores EXCLUDE_FROM_ALL compare_stores.cpp)
  target_link_libraries(compare_stores PRIVATE touchline_store ${lmdb} ${rocksdb})
endif()
