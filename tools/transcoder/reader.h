// Reads the input on a thread of its own, so that each packet's arrival is known however busy the encoder is.
// Packets are put on one timeline (ingest/source_timeline.h), and wait in a bounded queue.
//
// A *live* source comes at its own pace, and is dated by its arrival. A *recording* is given out at the pace
// at which it plays, and is dated by that. Where the transport could carry either, the pace at its start
// decides.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>

#include "ingest/capture_clock.h"
#include "ingest/input.h"
#include "ingest/source_timeline.h"
#include "transcoder/omissions.h"
#include "transcoder/packet_source.h"

namespace touchline::ingest {

struct timed_packet {
  source_packet packet;
  std::int64_t time_us = 0;
  // When it was read: where the timeline had got to, and the newest picture.
  std::int64_t position_us = 0;
  std::int64_t picture_us = 0;
  std::int64_t shift_us = 0;  // from the picture's own timestamps to the timeline
  std::int64_t lost_us = 0;   // of a live source's time, that the timeline has left out so far
};

/// Nothing interrupts a read from a silent pipe, so the thread is not joined: the process ends first.
class reader {
 public:
  /// `stopping` is polled, and closes the input.
  reader(input_options input, std::size_t commentaries, omissions& left_out, std::function<bool()> stopping);

  /// Blocks until the source's kind is known. Gives all but the picture's size, or nothing if it was stopped.
  /// Throws if the input cannot be opened.
  std::optional<source_info> await_start();
  /// Blocks for the earliest of any track. Nothing at the end.
  std::optional<timed_packet> next();
  /// After the end. Throws if the input failed.
  void check() const;
  /// The Unix time by which that moment of the timeline had reached this host, or could have been fetched.
  [[nodiscard]] millis arrival_ms(std::int64_t time_us) const;

 private:
  void run(std::size_t commentaries, omissions& left_out);
  void on_answer(const source_contents& contents);
  bool judge_by_speed();
  void add(source_packet packet);
  [[nodiscard]] std::int64_t outage_us(const source_packet& picture, std::int64_t now_us) const;
  std::int64_t place(const source_packet& packet, std::int64_t now_us);
  [[nodiscard]] bool is_full() const;
  [[nodiscard]] std::int64_t lead_us() const;
  std::deque<timed_packet>* earliest_queue();
  /// For a moment at most, or until something changes.
  void wait(std::unique_lock<std::mutex>& lock);

  input_options input_;
  std::function<bool()> stopping_;
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<source_info> source_;  // once the input is open
  std::optional<bool> live_;
  std::string failure_;
  bool ended_ = false;
  source_timeline timeline_;
  capture_clock clock_;
  std::map<std::size_t, std::deque<timed_packet>> queues_;
  std::size_t queued_bytes_ = 0;
  // These four are monotonic times or offsets.
  std::int64_t opened_us_ = 0;
  std::int64_t lost_us_ = 0;
  std::int64_t offered_us_ = 0;  // of the newest HLS segment
  std::int64_t segment_us_ = 0;  // its length
  std::deque<std::int64_t> pictures_heard_us_{
      0};  // the latest last, and before it those that a demuxer holds back
  std::int64_t warned_us_ = 0;
  std::optional<std::int64_t> play_offset_us_;  // from the timeline, if it were played from its first picture
  std::int64_t picture_us_ = 0;                 // the newest, on the timeline
  std::int64_t given_us_ = 0;
};

}  // namespace touchline::ingest
