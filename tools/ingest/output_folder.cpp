#include "ingest/output_folder.h"

#include <sys/inotify.h>
#include <sys/stat.h>

#include <cstring>
#include <system_error>

#include "util/files.h"

namespace touchline::ingest {

output_folder::output_folder(io::loop& owner, const std::string& name, handler on_file)
    : path_(std::filesystem::temp_directory_path() / name),
      on_file_(std::move(on_file)),
      changes_(owner, io::checked_fd(inotify_init1(IN_CLOEXEC), "inotify"),
               [this](std::string_view events) { on_changes(events); }) {
  if (mkdir(path_.c_str(), S_IRWXU) != 0 ||
      inotify_add_watch(changes_.fd(), path_.c_str(), IN_CLOSE_WRITE | IN_MOVED_TO) < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot use the folder " + path_.string());
  }
}

output_folder::~output_folder() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

void output_folder::on_changes(std::string_view events) {
  while (events.size() >= sizeof(inotify_event)) {
    inotify_event event{};
    std::memcpy(&event, events.data(), sizeof event);
    const std::string_view padded_name = events.substr(sizeof event, event.len);
    const std::string name(padded_name.substr(0, padded_name.find('\0')));
    events.remove_prefix(sizeof event + event.len);
    // The muxer replaces a playlist by renaming a .tmp file, and writes each segment once.
    if (!name.empty() && !name.ends_with(".tmp")) {
      std::string bytes = util::read_file(path_ / name);
      if (name.ends_with(".m4s")) {
        std::filesystem::remove(path_ / name);
      }
      on_file_(name, std::move(bytes));
    }
  }
}

}  // namespace touchline::ingest
