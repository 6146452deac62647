// Where publishing requests wait their turn. Each match has one lane for video and one for events, so that
// requests to one origin keep their order and do not race, and neither kind waits for the other.
// The operator's edits have a third, since each waits for a round trip to its client.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "origin/ingest/queue/live_uploads.h"
#include "origin/ingest/queue/operation.h"

namespace touchline::origin {

enum class lane : std::uint8_t { video, events, edits, lookup, staged, creatives };

struct submission {
  std::shared_ptr<operation> request;
  lane queue = lane::video;
  std::size_t bytes = 0;                 // that it holds in memory
  millis timeout_ms = 3000;              // and more for a large one: see time_to_move_ms()
  std::optional<request_source> source;  // if it came from outside
};

class publish_queue {
 public:
  explicit publish_queue(publishing_context context);

  [[nodiscard]] const publishing_context& context() const { return context_; }
  [[nodiscard]] live_uploads& uploads() { return uploads_; }
  /// `done` runs once, and may do so before this returns.
  void submit(submission job, operation::callback done);

 private:
  struct load {
    std::size_t requests = 0;
    std::size_t bytes = 0;
  };

  /// Whether many live matches' requests are waiting here for longer than their publishers expect.
  [[nodiscard]] bool many_are_late() const;
  void wake();
  void advance_all();

  publishing_context context_;
  std::map<std::pair<std::string, lane>, std::deque<submission>> lanes_;
  std::map<lane, load> loads_;
  live_uploads uploads_;
  util::timer waker_;
  util::timer lateness_checks_;
};

}  // namespace touchline::origin
