// Where the source is, and how to open it.
#pragma once

#include <string>
#include <vector>

namespace touchline::ingest {

struct input_options {
  std::string url;
  bool listen = false;              // wait for the source to connect
  std::vector<std::string> ffmpeg;  // NAME=VALUE
  /// A live source's hanging up is not its end, since a killed sender or a relay hangs up too.
  bool needs_marked_end = false;

  /// Empty for a file.
  [[nodiscard]] std::string scheme() const;
  /// The transport carries nothing but live video. Others, such as HTTP and pipes, may carry either kind.
  [[nodiscard]] bool is_always_live() const;
  /// It has no connection, and takes what arrives at its port.
  [[nodiscard]] bool is_datagrams() const { return scheme().starts_with("udp") || scheme() == "rtp"; }
  /// Without the parts of a URL that may hold a password or a stream key.
  [[nodiscard]] std::string shown() const;
  /// A message with each URL in it cut down likewise. A playlist's files inherit its password and tokens.
  [[nodiscard]] std::string without_secrets(const std::string& message) const;
};

}  // namespace touchline::ingest
