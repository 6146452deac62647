#include "util/file_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <thread>

namespace touchline::util {

file_lock::file_lock(const std::filesystem::path& path, std::chrono::milliseconds patience,
                     const std::string& refusal)
    : fd_(::open(path.c_str(), O_RDONLY | O_CLOEXEC | (std::filesystem::exists(path) ? 0 : O_CREAT), 0644)) {
  if (fd_ < 0) {
    throw std::system_error(errno, std::generic_category(), path.string());
  }
  const auto deadline = std::chrono::steady_clock::now() + patience;
  while (::flock(fd_, LOCK_EX | LOCK_NB) != 0) {
    if (std::chrono::steady_clock::now() >= deadline) {
      ::close(fd_);
      throw std::runtime_error(refusal);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

file_lock::~file_lock() {
  ::close(fd_);
}

}  // namespace touchline::util
