// What every contender is asked to serve, and on which cores.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "publishing/match_generator.h"

namespace touchline::bench {

/// The product plays real video at this rate, and the other servers a stand-in of the same size.
constexpr std::size_t hd_kbit_s = 6000;

struct workload {
  publishing::match_settings match;
  bool hd = false;
  double line_mbit_s = 0;  // of each viewer; 0 is loopback's own speed
  double limit_ms = 300;
  double choice_skew = 1.1;
  std::uint32_t peak_s = 10;  // after everyone has joined
  std::vector<int> server_cores;
  std::vector<int> viewer_cores;
  bool ordinary_mtu = false;       // of 1,500 bytes, where loopback's own is 65,536
  std::string ca_file;             // set if the server speaks HTTPS
  std::filesystem::path programs;  // the build folder
  std::filesystem::path scratch;
};

}  // namespace touchline::bench
