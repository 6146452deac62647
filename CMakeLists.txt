cmake_minimum_required(VERSION 3.25)
set(CMAKE_BUILD_TYPE Release CACHE STRING "Release, Debug, Sanitize, Races or Fuzz")
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1" CACHE STRING "")
set(CMAKE_CXX_FLAGS_SANITIZE
    "-O1 -g1 -gz -fno-omit-frame-pointer -fsanitize=address,undefined -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS"
    CACHE STRING "")
set(CMAKE_CXX_FLAGS_RACES "-O1 -g1 -gz -fsanitize=thread" CACHE STRING "")
set(CMAKE_CXX_FLAGS_FUZZ "${CMAKE_CXX_FLAGS_SANITIZE} -fsanitize=fuzzer-no-link" CACHE STRING "")
# The sanitizers describe every check with pointers, each of which a position-independent program must relocate.
set(CMAKE_EXE_LINKER_FLAGS_SANITIZE "-no-pie" CACHE STRING "")
project(touchline VERSION 0.8.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
# g++ 12 warns of overlaps (GCC bug 105329) and overruns inside std::string that cannot happen. It also takes the
# files of a unity build for headers, and so warns of their private types. Its own stable_sort calls a function that
# it deprecates, of which clang warns.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers
                    "$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-array-bounds;-Wno-subobject-linkage>"
                    "$<$<CXX_COMPILER_ID:Clang>:-Wno-deprecated-declarations>")

include(cmake/dependencies.cmake)
include(cmake/embed.cmake)
include(cmake/precompiled_headers.cmake)
include(cmake/libraries.cmake)
enable_testing()

# The server, and the operator's commands. Each library names all that it uses.
touchline_library(src/util fmt::fmt spdlog::spdlog nlohmann_json::nlohmann_json absl::strings absl::time
                  absl::flat_hash_map absl::flat_hash_set absl::node_hash_map absl::btree absl::inlined_vector
                  ICU::uc OpenSSL::Crypto PkgConfig::sodium PkgConfig::xxhash ${prometheus_core} ${CMAKE_DL_LIBS})
touchline_library(src/io util Threads::Threads Boost::headers OpenSSL::SSL)
set(test_shards_of_congestion 2)
touchline_library(src/congestion io)
set(test_shards_of_http 3)
touchline_library(src/http congestion io ZLIB::ZLIB PkgConfig::nghttp2)
touchline_library(src/rpc io)
touchline_library(src/store io PkgConfig::sqlite)
touchline_library(src/model util Boost::headers ICU::uc)
touchline_library(src/media model ICU::uc LibXml2::LibXml2)
touchline_library(src/cluster model http rpc PkgConfig::toml)
touchline_library(src/auth cluster PkgConfig::maxminddb)
touchline_module(downloader auth CURL::libcurl)
set(test_shards_of_feed 4)
touchline_library(src/feed cluster PkgConfig::zstd)
touchline_library(src/pixels media PkgConfig::openh264)
touchline_module(painter pixels PkgConfig::drawing nlohmann_json::nlohmann_json)
touchline_module(decoder pixels PkgConfig::avcodec PkgConfig::xxhash)
touchline_module(hevc_encoder pixels PkgConfig::x265)
set(test_shards_of_packages 8)
touchline_library(src/packages model)
touchline_library(src/overlay model packages pixels PkgConfig::simdjson)
touchline_library(src/ctl cluster)
touchline_library(src/ads ctl overlay)
set(test_shards_of_placement 3)
touchline_library(src/placement cluster)
set(test_shards_of_sessions 2)
touchline_library(src/sessions cluster store)
touchline_library(src/manifest feed pixels)
touchline_library(src/render ads feed overlay)
touchline_library(src/admin ads auth feed overlay sessions)
set(test_shards_of_edge 16)
touchline_library(src/edge admin manifest placement render)
set(test_shards_of_origin 12)
touchline_library(src/origin admin manifest placement)
touchline_library(src/backup ctl origin)

# What tries the server out or breaks it. None of it is in the program that faces the internet.
touchline_library(tools/player http model PkgConfig::simdjson)
touchline_library(tools/publishing http overlay)
touchline_library(tools/local admin ctl)
touchline_library(tools/ingest publishing ctl)
touchline_library(tools/tracing ctl pixels)
touchline_library(tools/charts util)
touchline_library(tools/reporting charts ctl overlay player)
touchline_library(tools/faults local)
touchline_library(tools/rehearsal charts faults ingest player render)

add_library(command_line OBJECT src/main/main.cpp)
target_link_libraries(command_line PUBLIC touchline_util)
set_property(SOURCE src/main/main.cpp src/util/modules.cpp src/ads/ad_macros.cpp PROPERTY COMPILE_DEFINITIONS TOUCHLINE_VERSION="${PROJECT_VERSION}")
add_library(allocator_options OBJECT src/main/allocator.cpp)
add_library(touchline_allocator INTERFACE)
if(NOT CMAKE_BUILD_TYPE MATCHES "^(Sanitize|Races|Fuzz)$")
  target_link_libraries(touchline_allocator INTERFACE $<TARGET_OBJECTS:allocator_options> ${mimalloc})
endif()
touchline_program(touchline src/main allocator backup edge origin ctl)
touchline_program(touchline-tools tools/main edge rehearsal ingest reporting tracing)
file(GLOB transcoder_sources CONFIGURE_DEPENDS tools/transcoder/*.cpp)
add_executable(touchline-transcoder ${transcoder_sources})
touchline_unity(touchline-transcoder)
touchline_link(touchline-transcoder PRIVATE ingest PkgConfig::transcoding CURL::libcurl)
set_target_properties(touchline-transcoder PROPERTIES SUFFIX -${PROJECT_VERSION})
add_dependencies(touchline-tools touchline-transcoder)
add_dependencies(touchline touchline-tools)

touchline_tests(end_to_end)
touchline_tests(many_edges 3)
# A third of their time would go on the allocator and on misses of the TLB.
set_property(TEST many_edges.1 many_edges.2 many_edges.3 APPEND PROPERTY
             ENVIRONMENT GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.tcache_count=60000)
set_tests_properties(many_edges.1 PROPERTIES COST 400)
touchline_tests(cluster_processes 16 FailingOver.* later_revocations.*_starts_last)
foreach(shard RANGE 1 16)
  set_tests_properties(cluster_processes.${shard} PROPERTIES COST 150)  # at up to 3 minutes, they start early
endforeach()
foreach(name cluster_processes ctl faults)
  add_dependencies(${name}_tests touchline)
endforeach()

# Benchmarks, experiments and tools bring their own CMakeLists.txt.
file(GLOB extras CONFIGURE_DEPENDS bench/CMakeLists.txt experiments/*/CMakeLists.txt tests/*/CMakeLists.txt)
if(CMAKE_BUILD_TYPE STREQUAL Sanitize)
  # These test browsers, rules or other tests. The suites that remain reach the same code in the server.
  list(FILTER extras EXCLUDE REGEX "/(bench|experiments/[a-z_]+|alerts|control_room|fresh_machine|fuzz|known_issues|main_job|planted_bugs|sparse_logs|web)/CMakeLists.txt$")
endif()
foreach(extra ${extras})
  cmake_path(GET extra PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

include(cmake/packaging.cmake)
