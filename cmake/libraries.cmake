# Each folder of src/ and tools/ is one static library, with its tests in the folder of the same name in tests/.
file(MAKE_DIRECTORY ${CMAKE_BINARY_DIR}/generated)

include_directories(SYSTEM ${CMAKE_BINARY_DIR}/generated)

# In a header, so that tests which do not include it compile alike in every checkout, and can share a compiler cache.
file(CONFIGURE OUTPUT generated/build_paths.h @ONLY CONTENT [[
#pragma once
#define TOUCHLINE_SOURCE_DIR "@CMAKE_SOURCE_DIR@"
#define TOUCHLINE_PROGRAM "@CMAKE_BINARY_DIR@/touchline"
]])

# Eight files are compiled as one, so that their headers are parsed and instantiated once. Private names must
# therefore be unique within a library. `make lint` reads each file alone, and so checks its includes.
option(TOUCHLINE_UNITY "Compile several files as one" ON)
function(touchline_unity target)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ${TOUCHLINE_UNITY})
endfunction()

# For a file of LIBRARY that some program replaces with its own at link time, which needs an object to itself.
function(touchline_replaceable library file)
  set_source_files_properties(${file} TARGET_DIRECTORY touchline_${library} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
endfunction()

# Thin archives name their objects, where ordinary ones copy them. No library is installed.
set(CMAKE_CXX_ARCHIVE_CREATE "<CMAKE_AR> qc --thin <TARGET> <LINK_FLAGS> <OBJECTS>")

# For tests, benchmarks and experiments, which may use anything.
add_library(touchline_all INTERFACE)

# Every generated source. Without a target of their own, each library's would wait for those that it uses.
add_custom_target(touchline_generated)
function(touchline_generate name)
  add_custom_target(touchline_generated_${name} DEPENDS ${ARGN})
  add_dependencies(touchline_generated touchline_generated_${name})
endfunction()

# Builds tests/NAME/*.cpp into NAME_tests, against every library. A second argument
# splits them into that many shards, which ctest can run at once. Long suites have a COST, so that they start first.
function(touchline_tests name)
  file(GLOB sources CONFIGURE_DEPENDS tests/${name}/*.cpp)
  if(NOT sources)
    return()
  endif()
  add_executable(${name}_tests ${sources})
  touchline_unity(${name}_tests)
  target_include_directories(${name}_tests PRIVATE tests)
  target_link_libraries(${name}_tests PRIVATE touchline_all GTest::gmock_main ${rapidcheck})
  target_precompile_headers(${name}_tests REUSE_FROM test_headers)
  if(ARGC EQUAL 1)
    add_test(NAME ${name} COMMAND ${name}_tests)
    return()
  endif()
  # Any further arguments are patterns of tests that need cores to themselves.
  list(POP_FRONT ARGN)
  list(JOIN ARGN : serial)
  foreach(shard RANGE 1 ${ARGV1})
    math(EXPR index "${shard} - 1")
    add_test(NAME ${name}.${shard} COMMAND ${name}_tests)
    set_tests_properties(${name}.${shard} PROPERTIES COST 100
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=${ARGV1};GTEST_SHARD_INDEX=${index}"
                         ENVIRONMENT_MODIFICATION GTEST_FILTER=string_append:-${serial})
  endforeach()
  if(serial)
    add_test(NAME ${name}.serial COMMAND ${name}_tests --gtest_filter=${serial})
    set_tests_properties(${name}.serial PROPERTIES LABELS alone)
  endif()
endfunction()

function(touchline_link target scope)
  foreach(used ${ARGN})
    if(TARGET touchline_${used})
      set(used touchline_${used})
    endif()
    target_link_libraries(${target} ${scope} ${used})
  endforeach()
endfunction()

# touchline_library(FOLDER USES...) compiles the folder's *.cpp and *.proto into touchline_NAME, to which a
# library.cmake in the folder may add. USES are this project's libraries by folder name, and other targets.
# `test_shards_of_NAME` splits its tests.
function(touchline_library folder)
  cmake_path(GET folder FILENAME name)
  cmake_path(GET folder PARENT_PATH root)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  file(GLOB protos CONFIGURE_DEPENDS ${folder}/*.proto)
  foreach(proto ${protos})
    cmake_path(GET proto STEM stem)
    set(out ${CMAKE_BINARY_DIR}/generated/${name}/${stem}.pb)
    add_custom_command(OUTPUT ${out}.cc ${out}.h DEPENDS ${proto}
      COMMAND protobuf::protoc -I ${CMAKE_SOURCE_DIR}/${root} --cpp_out=lite:${CMAKE_BINARY_DIR}/generated ${proto})
    set_source_files_properties(${out}.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
    list(APPEND sources ${out}.cc)
    touchline_generate(${name}_${stem} ${out}.cc)
  endforeach()
  add_library(touchline_${name} STATIC ${sources})
  touchline_unity(touchline_${name})
  add_dependencies(touchline_${name} touchline_generated)
  target_include_directories(touchline_${name} PUBLIC ${root})
  target_precompile_headers(touchline_${name} REUSE_FROM common_headers)
  if(protos)
    target_link_libraries(touchline_${name} PUBLIC protobuf::libprotobuf-lite)
  endif()
  touchline_link(touchline_${name} PUBLIC ${ARGN})
  target_link_libraries(touchline_all INTERFACE touchline_${name})
  file(GLOB additions CONFIGURE_DEPENDS ${folder}/library.cmake)
  if(additions)
    include(${additions})
  endif()
  touchline_tests(${name} ${test_shards_of_${name}})
endfunction()

# touchline_program(NAME FOLDER USES...) is the shared main() with the folder's commands.
function(touchline_program name folder)
  file(GLOB commands CONFIGURE_DEPENDS ${folder}/*.cpp)
  list(FILTER commands EXCLUDE REGEX "/(allocator|main)\\.cpp$")
  add_executable(${name} ${commands})
  touchline_unity(${name})
  touchline_link(${name} PRIVATE command_line ${ARGN})
  target_precompile_headers(${name} REUSE_FROM common_headers)
endfunction()

# touchline_module(NAME LIBRARY USES...) builds src/NAME into touchline-NAME-RELEASE.so, which LIBRARY loads on first use.
function(touchline_module name library)
  file(GLOB sources CONFIGURE_DEPENDS src/${name}/*.cpp)
  add_library(touchline-${name} MODULE ${sources})
  set_target_properties(touchline-${name} PROPERTIES PREFIX "" SUFFIX -${PROJECT_VERSION}.so CXX_VISIBILITY_PRESET hidden
                        LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
  target_include_directories(touchline-${name} PRIVATE src)
  target_link_libraries(touchline-${name} PRIVATE ${ARGN})
  add_dependencies(touchline_${library} touchline-${name})
  install(TARGETS touchline-${name} DESTINATION lib/touchline)
endfunction()
