#include "util/files.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <deque>
#include <system_error>

#include "util/file_batch.h"

namespace touchline::util {
namespace {

class open_file {
 public:
  open_file(const std::filesystem::path& path, int flags)
      : path_(path), fd_(static_cast<int>(checked(::open(path.c_str(), flags | O_CLOEXEC, 0600)))) {}
  open_file(const open_file&) = delete;
  open_file& operator=(const open_file&) = delete;
  ~open_file() { ::close(fd_); }

  std::size_t read(char* into, std::size_t most) const { return checked(::read(fd_, into, most)); }
  void write(std::string_view bytes) const {
    while (!bytes.empty()) {
      bytes.remove_prefix(checked(::write(fd_, bytes.data(), bytes.size())));
    }
  }
  /// Only a hint, which waits for nothing. flush() reports any failure.
  void begin_flush() const { ::sync_file_range(fd_, 0, 0, SYNC_FILE_RANGE_WRITE); }
  void flush() const { static_cast<void>(checked(::fsync(fd_))); }

 private:
  [[nodiscard]] std::size_t checked(ssize_t result) const {
    if (result < 0) {
      throw std::system_error(errno, std::generic_category(), path_.string());
    }
    return static_cast<std::size_t>(result);
  }

  std::filesystem::path path_;
  int fd_;
};

}  // namespace

std::string read_file(const std::filesystem::path& path) {
  const open_file file(path, O_RDONLY);
  std::string bytes;
  std::array<char, 16384> chunk{};
  while (const std::size_t count = file.read(chunk.data(), chunk.size())) {
    bytes.append(chunk.data(), count);
  }
  return bytes;
}

void write_file(const std::filesystem::path& path, std::string_view bytes) {
  write_files({{path, bytes}});
}

void write_files(const std::vector<file_content>& files) {
  const auto draft_of = [](const file_content& file) { return file.path.string() + ".draft"; };
  std::deque<open_file> drafts;
  for (const file_content& file : files) {
    drafts.emplace_back(draft_of(file), O_WRONLY | O_CREAT | O_TRUNC).write(file.bytes);
    drafts.back().begin_flush();
  }
  // Flushing the last first commits the others' places in the file system's journal too.
  std::for_each(drafts.rbegin(), drafts.rend(), [](const open_file& draft) { draft.flush(); });
  for (const file_content& file : files) {
    std::filesystem::rename(draft_of(file), file.path);
  }
  flush_folder(std::filesystem::absolute(files.at(0).path).parent_path());
}

void flush_folder(const std::filesystem::path& folder) {
  open_file(folder, O_RDONLY | O_DIRECTORY).flush();
}

}  // namespace touchline::util
