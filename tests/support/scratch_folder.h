#pragma once

#include <gtest/gtest.h>

#include <filesystem>

#include "util/bytes.h"

namespace touchline::testing {

/// A folder that goes with its owner, unless the test failed.
class scratch_folder {
 public:
  scratch_folder() { std::filesystem::create_directories(path_); }
  scratch_folder(const scratch_folder&) = delete;
  scratch_folder& operator=(const scratch_folder&) = delete;
  ~scratch_folder() {
    if (::testing::Test::HasFailure() || std::uncaught_exceptions() > 0) {
      std::cerr << "the test's files are kept in " << path_ << "\n";
      return;
    }
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_ =
      std::filesystem::temp_directory_path() / ("touchline-test-" + util::to_hex(util::random_bytes(6)));
};

}  // namespace touchline::testing
