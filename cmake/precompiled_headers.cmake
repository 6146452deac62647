# Other projects' headers that most files include are compiled once. Each file must still include what it uses:
# `make lint` reads the source without these.
set(common_headers <algorithm> <array> <chrono> <cmath> <deque> <filesystem> <functional> <map> <memory> <optional>
    <random> <ranges> <set> <span> <string> <thread> <unordered_map> <variant> <vector> <fmt/format.h>
    <absl/container/flat_hash_map.h> <absl/container/flat_hash_set.h> <absl/container/inlined_vector.h>
    <google/protobuf/generated_message_util.h> <google/protobuf/extension_set.h> <google/protobuf/map_field_lite.h>
    <nlohmann/json.hpp>)
set(test_headers ${common_headers} <gmock/gmock.h>)

file(CONFIGURE OUTPUT empty.cpp CONTENT "")
foreach(name common_headers test_headers)
  add_library(${name} OBJECT EXCLUDE_FROM_ALL ${CMAKE_BINARY_DIR}/empty.cpp)
  target_link_libraries(${name} PRIVATE fmt::fmt nlohmann_json::nlohmann_json absl::flat_hash_map
                        protobuf::libprotobuf-lite)
  target_precompile_headers(${name} PRIVATE ${${name}})
endforeach()
target_link_libraries(test_headers PRIVATE GTest::gmock)
