// Reads a pipe, or any such descriptor, on the loop.
#pragma once

#include <functional>
#include <string_view>

#include "io/loop.h"
#include "io/poller.h"

namespace touchline::ingest {

class descriptor_reader final : public io::watcher {
 public:
  /// Gets what each read gave, and last of all nothing, at the end. It must not destroy the reader.
  using handler = std::function<void(std::string_view bytes)>;

  descriptor_reader(io::loop& owner, io::unique_fd source, handler on_bytes);
  ~descriptor_reader() override;

 private:
  [[nodiscard]] int fd() const { return source_.get(); }
  void on_ready(std::uint32_t events) override;

  io::loop& loop_;
  io::unique_fd source_;
  handler on_bytes_;
};

/// A connected pair of blocking sockets.
struct channel {
  channel();

  io::unique_fd reading;
  io::unique_fd writing;
};

}  // namespace touchline::ingest
