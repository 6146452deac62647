// Polls one media playlist and downloads its segments, on a thread of its own. A segment is given whole and
// decrypted. A live source is asked again for ever. A recording's server is given up once it has been down
// for as long as a connection may be silent.
#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "ingest/playlist_follower.h"
#include "transcoder/file_client.h"
#include "transcoder/omissions.h"

namespace touchline::ingest {

struct fetched_segment {
  std::string init;
  std::string bytes;
  bool follows = false;  // the one before, with the same init
  std::int64_t duration_us = 0;
  std::int64_t offered_us = 0;         // as in due_segment
  std::int64_t skip_us = 0;            // of it, to reach the start that was asked for
  std::vector<media::splice> splices;  // their times are from its start
};

struct playlist_address {
  std::string url;
  /// Its URI in the input's master playlist, or empty. A server that restarts may give it another.
  std::function<std::string(const chosen_variant&)> find;
};

class hls_fetcher {
 public:
  /// `first` is the playlist as it was fetched a moment ago. Throws if it is refused.
  hls_fetcher(playlist_address address, const fetched_file& first, file_client client,
              const read_settings& settings, omissions& left_out);

  /// The playlist had ended already.
  [[nodiscard]] bool is_recording() const { return is_recording_; }
  /// Waits for a moment at most.
  std::optional<fetched_segment> take();
  [[nodiscard]] bool has_more() const;
  /// Polls at once. It is catching up until it has fetched all that this lists.
  void hurry();
  [[nodiscard]] bool is_catching_up() const;
  /// All that there will be has been taken.
  [[nodiscard]] bool is_over() const;
  /// After that. The last segments could not be fetched.
  [[nodiscard]] bool lacks_its_end() const { return lacks_its_end_; }
  /// After that. Empty unless a later version of the playlist was refused.
  [[nodiscard]] const std::string& refusal() const { return refusal_; }

 private:
  /// The last init or key.
  struct kept_file {
    std::string uri;
    std::optional<byte_range> range;
    std::string bytes;
  };

  void run();
  void follow();
  /// Moves on to the next pace, and says whether to poll at once.
  bool note_pace();
  void poll();
  void ask_the_master();
  void accept(const fetched_file& file);
  void skip_to_start();
  bool fetch_next();
  int download(const listed_segment& listed, fetched_segment& segment);
  std::optional<std::uint64_t> sample(const listed_segment& listed);
  fetched_file get(const hls_resource& resource, std::int64_t number);
  int refresh(kept_file& kept, const hls_resource& resource, std::int64_t number);
  [[nodiscard]] bool is_lost(const due_segment& due, int error) const;
  void give(fetched_segment segment);
  void pause(std::int64_t time_us);

  playlist_address address_;
  file_client client_;
  const read_settings& settings_;
  omissions& left_out_;
  playlist_follower follower_;
  std::string base_url_;  // for the playlist's URIs
  bool is_recording_ = false;
  bool has_ended_ = false;
  std::deque<due_segment> due_;
  std::vector<media::splice> splices_;  // of segments that were lost, timed from the start of the next
  std::int64_t skip_us_ = 0;
  std::int64_t asked_us_ = 0;
  std::int64_t answered_us_ = 0;              // when the last poll that succeeded was made
  std::optional<std::int64_t> failed_at_us_;  // the next segment, for the first time
  std::int64_t last_offered_us_ = 0;
  bool follows_ = false;
  kept_file init_;
  kept_file key_;
  std::string given_init_;
  bool lacks_its_end_ = false;
  std::string refusal_;

  mutable std::mutex mutex_;  // for the next three
  std::deque<fetched_segment> fetched_;
  bool is_done_ = false;
  enum class pace : std::uint8_t { usual, hurried, catching_up } pace_ = pace::usual;
  std::condition_variable_any changed_;
  std::stop_token stop_;
  std::jthread thread_;
};

}  // namespace touchline::ingest
