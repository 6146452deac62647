# touchline_embed(TARGET NAME FILE...) builds the files into TARGET. The header "embedded/NAME.h" then declares
#   std::span<const touchline::util::embedded_file> touchline::embedded::NAME();
# The assembler reads the bytes, so a large file costs no compile time.
function(touchline_embed target name)
  set(out ${CMAKE_BINARY_DIR}/generated/embedded/${name})
  set(files "")
  set(blobs "")
  set(entries "")
  set(count 0)
  foreach(file ${ARGN})
    cmake_path(ABSOLUTE_PATH file BASE_DIRECTORY ${CMAKE_SOURCE_DIR})
    cmake_path(GET file FILENAME file_name)
    set(symbol touchline_${name}_${count})
    string(APPEND blobs
      "asm(R\"(.pushsection .rodata\n${symbol}: .incbin \"${file}\"\n${symbol}_end: .popsection)\");\n"
      "extern \"C\" const char ${symbol}[], ${symbol}_end[];\n")
    string(APPEND entries "      {\"${file_name}\", {${symbol}, ${symbol}_end}},\n")
    list(APPEND files ${file})
    math(EXPR count "${count} + 1")
  endforeach()
  file(CONFIGURE OUTPUT ${out}.h @ONLY CONTENT [[
#pragma once
#include <span>
#include "util/embedded.h"
namespace touchline::embedded {
std::span<const util::embedded_file> @name@();
}
]])
  file(CONFIGURE OUTPUT ${out}.cc @ONLY CONTENT [[
#include "embedded/@name@.h"
@blobs@
std::span<const touchline::util::embedded_file> touchline::embedded::@name@() {
  static const util::embedded_file files[] = {
@entries@  };
  return files;
}
]])
  target_sources(${target} PRIVATE ${out}.cc)
  set_source_files_properties(${out}.cc PROPERTIES OBJECT_DEPENDS "${files}" SKIP_UNITY_BUILD_INCLUSION ON)
endfunction()
