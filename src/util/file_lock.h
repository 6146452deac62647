// Keeps other processes of this program from a file or a folder. It ends with the process, however that ends.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>

namespace touchline::util {

class file_lock {
 public:
  /// Makes an empty file if nothing is there, or throws std::system_error. Throws std::runtime_error with
  /// `refusal` if another process still has the lock after `patience`.
  file_lock(const std::filesystem::path& path, std::chrono::milliseconds patience,
            const std::string& refusal);
  file_lock(const file_lock&) = delete;
  file_lock& operator=(const file_lock&) = delete;
  ~file_lock();

 private:
  int fd_;
};

}  // namespace touchline::util
