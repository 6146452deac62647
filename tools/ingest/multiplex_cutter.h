// Cuts the encoder's multiplex (media/multiplex.h) into files: its init, each segment a part at a time, and a
// playlist that says when it has ended.
#pragma once

#include <functional>
#include <string_view>

#include "ingest/hls_file.h"
#include "ingest/ladder.h"

namespace touchline::ingest {

class multiplex_cutter {
 public:
  multiplex_cutter(ladder plan, std::function<void(hls_file)> on_file)
      : plan_(std::move(plan)), on_file_(std::move(on_file)) {}

  /// Takes the stream in any pieces, and last of all nothing, at its end.
  void add(std::string_view bytes);

 private:
  void add_init(std::string_view init);
  void add_chunk(std::string_view chunk);
  void finish();

  ladder plan_;
  std::function<void(hls_file)> on_file_;
  std::string unread_;
  bool has_init_ = false;
  std::int64_t frames_ = 0;
};

}  // namespace touchline::ingest
