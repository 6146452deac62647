// For LD_PRELOAD: a slow disk under some nodes. Every flush of a file whose path contains SLOW_FLUSH_PATH
// takes SLOW_FLUSH_MS longer, on whichever thread asked for it.
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <thread>

namespace {

int flush_slowly(long call, int file) {
  const char* part = secure_getenv("SLOW_FLUSH_PATH");
  const char* delay_ms = secure_getenv("SLOW_FLUSH_MS");
  std::error_code ignored;
  const std::string path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), ignored);
  if (part != nullptr && delay_ms != nullptr && path.find(part) != std::string::npos) {
    std::this_thread::sleep_for(std::chrono::milliseconds(std::stoi(delay_ms)));
  }
  return static_cast<int>(syscall(call, file));
}

}  // namespace

extern "C" int fsync(int fd) {
  return flush_slowly(SYS_fsync, fd);
}

extern "C" int fdatasync(int fildes) {
  return flush_slowly(SYS_fdatasync, fildes);
}
