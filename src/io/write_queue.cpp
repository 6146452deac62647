#include "io/write_queue.h"

#include <algorithm>

#include "io/memory_files.h"

namespace touchline::io {

void write_queue::append(std::string_view bytes) {
  if (bytes.empty()) {
    return;
  }
  if (pieces_.empty() || pieces_.back().shared || pieces_.back().copied.size() + bytes.size() > join_bytes) {
    pieces_.emplace_back();
  }
  pieces_.back().copied += bytes;
  size_ += bytes.size();
}

void write_queue::add(const write_piece& more) {
  if (more.shared == nullptr) {
    append(more.bytes);
  } else if (!more.bytes.empty()) {
    size_ += more.bytes.size();
    pieces_.push_back({.shared = *more.shared, .part = more.bytes});
  }
}

std::size_t write_queue::gather(std::span<iovec> into) const {
  const std::size_t count = std::min(into.size(), pieces_.size());
  for (std::size_t i = 0; i < count; ++i) {
    if (i > 0 && memory_files::of_this_thread().find(pieces_[i].shared) >= 0) {
      return i;
    }
    into[i] = to_iovec(pieces_[i].rest());
  }
  return count;
}

void write_queue::consume(std::size_t bytes) {
  size_ -= bytes;
  if (size_ == 0) {
    pieces_ = std::vector<piece>();
    return;
  }
  auto first_kept = pieces_.begin();
  for (; bytes >= first_kept->rest().size(); ++first_kept) {
    bytes -= first_kept->rest().size();
  }
  first_kept->done += bytes;
  pieces_.erase(pieces_.begin(), first_kept);
}

void write_queue::for_each_shared(buffer_visitor visit) const {
  for (const piece& each : pieces_) {
    if (each.shared) {
      visit(each.shared);
    }
  }
}

std::size_t write_queue::copied_bytes() const {
  std::size_t total = 0;
  for (const piece& each : pieces_) {
    total += each.copied.size();
  }
  return total;
}

}  // namespace touchline::io
