# Every third-party library, all from Debian 12.
find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(Protobuf REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(GTest REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(system_libraries REQUIRED IMPORTED_TARGET libsodium libxxhash sqlite3 simdjson
                  tomlplusplus)
find_library(prometheus_core prometheus-cpp-core REQUIRED)
find_library(rapidcheck rapidcheck REQUIRED)

add_library(touchline_dependencies INTERFACE)
target_include_directories(touchline_dependencies INTERFACE ${CMAKE_SOURCE_DIR}/src)
target_include_directories(touchline_dependencies SYSTEM INTERFACE ${CMAKE_BINARY_DIR}/generated)
target_link_libraries(touchline_dependencies INTERFACE
  Threads::Threads Boost::headers OpenSSL::SSL OpenSSL::Crypto protobuf::libprotobuf-lite
  absl::flat_hash_map absl::flat_hash_set absl::node_hash_map absl::btree absl::strings absl::time
  absl::inlined_vector fmt::fmt spdlog::spdlog nlohmann_json::nlohmann_json PkgConfig::system_libraries
  ${prometheus_core})
target_link_options(touchline_dependencies INTERFACE LINKER:--as-needed)
