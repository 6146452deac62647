// Keeps a live input on air for as long as the source has not ended. A connection that breaks is made
// again. One that falls silent may be dead or only paused, and nothing tells which. So it is kept while a
// second is tried, and whichever brings video first goes on.
#pragma once

#include <functional>
#include <future>

#include "transcoder/connection.h"
#include "transcoder/omissions.h"
#include "transcoder/packet_source.h"

namespace touchline::ingest {

/// `answered` and `packet` are called on various threads, but never at once.
struct dialler_observer {
  /// For the first connection alone, whose commentaries the later ones fill.
  std::function<void(const source_contents&)> answered;
  /// It may block. False ends the input.
  std::function<bool(source_packet)> packet;
  /// Of a transport that could also carry a recording. Only after `answered`.
  std::function<bool()> is_live;
};

class dialler {
 public:
  /// There are `commentaries`, or if that is 0, one for each audio stream.
  dialler(const input_options& input, std::size_t commentaries, omissions& left_out,
          dialler_observer observer);

  /// Until the source's own end. Throws if the input cannot be opened the first time, if it is refused, or if
  /// it is a recording that cannot be read to its end.
  void run();

 private:
  /// A connection, and the thread that opens it and later reads it.
  struct call {
    explicit call(const read_settings& settings) : line(settings) {}
    ~call() { line.hang_up(); }

    connection line;
    std::unique_ptr<packet_source> source;
    bool is_on_air = false;
    std::future<void> work;  // last, since its destructor waits
  };

  std::unique_ptr<call> dial();
  bool has_answered(call& attempt);
  void put_on_air();
  void play(call& on_air);
  void watch_silence();
  bool has_ended();
  void redial();
  [[nodiscard]] bool may_redial() const;

  read_settings settings_;
  omissions& left_out_;
  dialler_observer observer_;
  wanted_commentaries wanted_;
  std::optional<std::int64_t> remaining_us_;
  bool was_on_air_ = false;
  std::int64_t calls_ = 0;
  std::int64_t dialled_us_ = 0;
  std::string last_failure_;
  std::unique_ptr<call> call_;
  std::unique_ptr<call> spare_;  // while that one is silent
};

}  // namespace touchline::ingest
