// One thread of the lean server, with its own port and viewers. It holds each request, and when the segment
// comes it writes a head, a viewer box with a signed receipt, and the shared composite. A viewer who asks for
// a stream gets each part so, and the receipt last. It checks the receipts that come back, and confirms them
// after a flush. Stock players get a playlist. It prints a burst_figures line for each segment.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <deque>

#include "io/stream.h"
#include "receipts.h"
#include "segment_store.h"

namespace touchline::bench {

struct worker_options {
  std::string listen;
  const io::tls_server* tls = nullptr;
  double mbit_s = 0;  // 0 is unpaced
};

class worker {
 public:
  /// `wakeup` is an eventfd that is written when the store has a new segment.
  worker(worker_options options, const segment_store& store, int wakeup);

  [[noreturn]] void run();

 private:
  using clock = std::chrono::steady_clock;

  struct viewer final : io::watcher {
    viewer(worker& of, std::uint32_t numbered) : owner(of), stream(of.events_, *this), id(numbered) {}
    void on_ready(std::uint32_t events) override { owner.serve(*this, events); }

    worker& owner;
    io::stream stream;
    std::uint32_t id;
    std::uint32_t acked_at_flush = 0;
    segment_list acked;
    std::string input;
  };

  struct readiness final : io::watcher {
    void on_ready(std::uint32_t /*events*/) override { raised = true; }
    bool raised = false;
  };

  using by_combination = absl::flat_hash_map<combination, std::vector<viewer*>>;

  void accept_viewers();
  void serve(viewer& who, std::uint32_t events);
  bool take_request(viewer& who, std::string_view request);
  void take_posted_receipts(viewer& who, std::string_view request);
  void take_segments();
  void write_playlist();
  static std::vector<combination> most_wanted_first(const by_combination& held);
  void write_burst(shared_segment& segment, const by_combination& held);
  void answer(viewer& who, const shared_segment& segment, combination choice, std::string_view choices);
  void hold_or_answer(viewer& who, combination choice, segment_key wanted);
  /// Into box_.
  template <class... Values>
  void make_box(const viewer& who, const shared_segment& segment, std::string_view choices,
                fmt::format_string<const Values&...> last_members, const Values&... values);
  void append_head(viewer& who, const shared_segment& segment, std::size_t body_bytes);
  void keep_pace(std::size_t bytes);

  worker_options options_;
  const segment_store& store_;
  int wakeup_;
  io::poller events_;
  io::unique_fd listener_;
  readiness has_callers_;
  readiness has_segment_;
  std::deque<viewer> viewers_;
  segment_store::segments segments_;
  std::map<segment_key, by_combination> held_;
  receipt_log receipts_;
  clock::time_point flush_due_ = clock::time_point::max();
  clock::time_point link_free_;
  bool reads_promptly_ = false;
  double period_began_us_ = 0;
  std::array<char, 4096> request_{};
  std::string playlist_;  // the whole answer
  std::string json_;
  std::string box_;
  std::string head_;
  std::string tail_;
};

}  // namespace touchline::bench
