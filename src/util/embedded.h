// Files built into the program by touchline_embed() in cmake/embed.cmake.
#pragma once

#include <string_view>

namespace touchline::util {

struct embedded_file {
  std::string_view name;  // without its folder
  std::string_view bytes;
};

}  // namespace touchline::util
