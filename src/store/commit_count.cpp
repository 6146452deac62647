#include "store/commit_count.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "io/socket.h"
#include "util/bytes.h"
#include "util/log.h"

namespace touchline::store {
namespace {

struct stored_count {
  std::uint64_t count = 0;
  std::uint64_t checksum = 0;
};

std::uint64_t checksum_of(std::uint64_t count) {
  return util::stable_hash(count, 1);
}

}  // namespace

std::uint64_t read_commit_count(const std::filesystem::path& path) {
  const io::unique_fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  stored_count stored;
  const bool whole = file && ::read(file.get(), &stored, sizeof stored) == sizeof stored;
  return whole && stored.checksum == checksum_of(stored.count) ? stored.count : 0;
}

void write_commit_count(const std::filesystem::path& path, std::uint64_t count) {
  const io::unique_fd file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  const stored_count stored{count, checksum_of(count)};
  if (!file || ::write(file.get(), &stored, sizeof stored) != sizeof stored) {
    const std::string cause = std::generic_category().message(errno);
    log::warn("the count of commits could not be written", {{"file", path.string()}, {"cause", cause}});
    return;
  }
  // Left alone, the kernel would keep it in memory for half a minute.
  ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
}

}  // namespace touchline::store
