cmake_minimum_required(VERSION 3.25)
set(CMAKE_BUILD_TYPE Release CACHE STRING "Release, Debug or Sanitize")
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1" CACHE STRING "")
set(CMAKE_CXX_FLAGS_SANITIZE
    "-O1 -g1 -fno-omit-frame-pointer -fsanitize=address,undefined -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS"
    CACHE STRING "")
project(touchline VERSION 0.1.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
# g++ 12 warns of overlaps inside std::string that cannot happen (GCC bug 105329).
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Wno-restrict)

include(cmake/dependencies.cmake)
include(cmake/embed.cmake)
include(cmake/layers.cmake)
enable_testing()

# Each layer may use only those before it.
foreach(layer base net store media cluster feed overlay placement ledger assembly ops edge origin
              client launch rehearsal)
  touchline_layer(${layer})
endforeach()

file(GLOB cli_sources CONFIGURE_DEPENDS src/cli/*.cpp)
add_executable(touchline ${cli_sources})
target_link_libraries(touchline PRIVATE ${touchline_layers})
target_compile_definitions(touchline PRIVATE TOUCHLINE_VERSION="${PROJECT_VERSION}")

touchline_tests(cluster_processes 6)
add_dependencies(cluster_processes_tests touchline)
add_dependencies(launch_tests touchline)

# Benchmarks, experiments and tools bring their own CMakeLists.txt.
file(GLOB extras CONFIGURE_DEPENDS bench/CMakeLists.txt experiments/*/CMakeLists.txt tests/*/CMakeLists.txt)
foreach(extra ${extras})
  cmake_path(GET extra PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

include(cmake/packaging.cmake)
