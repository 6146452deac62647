// Says which segments to fetch, from the versions of one media playlist. Each is given once, in order. A
// packager that restarts may number its segments anew, and is followed. A cache may serve an older version,
// which also seems to go back, and that is ignored. A server may rename its files for each session or poll.
// What tells these apart is whether a new run could have counted so far by now, and whether a number that we
// have had still has the same bytes. Times are monotonic microseconds.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <span>

#include "ingest/source_playlist.h"

namespace touchline::ingest {

struct due_segment {
  /// Its `discontinuity` is also set if it may not carry on from the one before.
  listed_segment listed;
  /// It had not been listed before then. That bounds its age, however late it is fetched.
  std::int64_t offered_us = 0;
  std::int64_t numbering = 0;  // how often the segments had been numbered anew
};

class playlist_follower {
 public:
  /// Downloads a segment, and gives the hash of its bytes if that succeeds.
  using sampler = std::function<std::optional<std::uint64_t>(const listed_segment&)>;

  /// A live playlist is joined at that segment, counted from its end if negative.
  explicit playlist_follower(std::int64_t live_start_index, sampler sample = {})
      : live_start_index_(live_start_index), sample_(std::move(sample)) {}

  /// The segments that are new in a version that was asked for at that time.
  std::deque<due_segment> update(const media_playlist& playlist, std::int64_t asked_us);
  [[nodiscard]] std::int64_t poll_period_us() const;
  /// Gives a segment that still waits the name that the newest version has for it.
  void rename(due_segment& due) const;
  /// Only with a sampler.
  void note_fetched(const due_segment& due, std::uint64_t hash);

 private:
  /// The first of the versions in a row that end before the newest segment.
  struct setback {
    std::int64_t last_number = 0;
    std::int64_t asked_us = 0;
  };

  enum class evidence : std::uint8_t { none, same_bytes, other_bytes, unreadable };

  evidence compare(const std::vector<listed_segment>& listed);
  void number_anew();
  void note_late_splices(std::span<const listed_segment> taken);
  [[nodiscard]] bool is_contradicted(const std::vector<listed_segment>& listed) const;
  bool has_restarted(const media_playlist& playlist, std::int64_t asked_us);
  [[nodiscard]] std::int64_t joining_index(const media_playlist& playlist) const;
  [[nodiscard]] std::int64_t rejoining_index(const media_playlist& playlist, std::int64_t asked_us) const;
  std::deque<due_segment> take(const std::vector<listed_segment>& listed, std::int64_t first, bool follows,
                               std::int64_t asked_us);

  std::int64_t live_start_index_;
  sampler sample_;
  std::int64_t numbering_ = 0;
  std::map<std::int64_t, std::uint64_t> hashes_;  // by number
  /// Listed only after their segments had been taken. Their times are from the start of the next.
  std::vector<media::splice> late_splices_;
  std::vector<listed_segment> known_;  // the newest version
  std::optional<std::int64_t> known_at_us_;
  std::int64_t news_at_us_ = 0;
  std::optional<setback> setback_;
  bool follows_ = true;  // the next segment, from the last that was given
};

}  // namespace touchline::ingest
