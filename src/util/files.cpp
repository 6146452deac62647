#include "util/files.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <system_error>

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
  [[nodiscard]] std::size_t write(std::string_view bytes) const {
    return checked(::write(fd_, bytes.data(), bytes.size()));
  }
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
  const std::filesystem::path draft = path.string() + ".draft";
  const open_file file(draft, O_WRONLY | O_CREAT | O_TRUNC);
  while (!bytes.empty()) {
    bytes.remove_prefix(file.write(bytes));
  }
  file.flush();
  std::filesystem::rename(draft, path);
  flush_folder(std::filesystem::absolute(path).parent_path());
}

void flush_folder(const std::filesystem::path& folder) {
  open_file(folder, O_RDONLY | O_DIRECTORY).flush();
}

}  // namespace touchline::util
