#include "io/memory_files.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <utility>

namespace touchline::io {
namespace {

constexpr std::size_t max_entries = 32;
constexpr std::size_t max_file_bytes = std::size_t{16} << 20;

/// None if the machine is out of descriptors or memory. The buffer is then written as any other is.
unique_fd file_with(std::string_view bytes) {
  // sendfile() has no MSG_NOSIGNAL.
  static const bool ignores_signal = std::signal(SIGPIPE, SIG_IGN) != SIG_ERR;
  unique_fd file(memfd_create("segment", MFD_CLOEXEC));
  return ignores_signal && file && std::cmp_equal(write(file.get(), bytes.data(), bytes.size()), bytes.size())
             ? std::move(file)
             : unique_fd();
}

}  // namespace

memory_files& memory_files::of_this_thread() {
  static thread_local memory_files files;
  return files;
}

void memory_files::note_use(const shared_bytes& buffer) {
  const auto known = std::ranges::find_if(entries_, [&](const entry& each) { return each.is_for(buffer); });
  if (known == entries_.end()) {
    entries_.push_front({.buffer = buffer, .bytes = buffer->size()});
  } else {
    entries_.splice(entries_.begin(), entries_, known);
  }
  entry& used = entries_.front();
  if (++used.uses == min_uses && used.bytes <= max_file_bytes) {
    used.file = file_with(*buffer);
  }
  if (used.uses == 1 || used.uses == min_uses) {
    trim();
  }
}

int memory_files::find(const shared_bytes& buffer) const {
  if (!buffer || buffer->size() < min_bytes) {
    return -1;
  }
  const auto known = std::ranges::find_if(entries_, [&](const entry& each) { return each.is_for(buffer); });
  return known == entries_.end() ? -1 : known->file.get();
}

void memory_files::trim() {
  std::size_t count = 0;
  std::size_t file_bytes = 0;
  std::erase_if(entries_, [&](const entry& each) {
    return each.buffer.expired() || ++count > max_entries ||
           (each.file && (file_bytes += each.bytes) > max_file_bytes);
  });
}

}  // namespace touchline::io
