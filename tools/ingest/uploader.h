// Sends an encoder's files to the origins, in order, each until an origin has answered. Only one segment's
// tracks go at once. Each segment names its init, so only the first and last versions of a playlist are sent.
// Origins that lack that, having been restored from a backup, answer 412, and get the files that an encoder
// writes only once again, and then that segment.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <string>

#include "feed/follower.h"
#include "ingest/hls_file.h"
#include "publishing/origin_client.h"

namespace touchline::ingest {

/// The origins would keep no older segment.
constexpr millis max_backlog_ms = feed::retention_ms;

struct upload_options {
  std::string folder;   // /v1/matches/{match}/hls/{this encoder}/
  std::string headers;  // for every request
  /// An encoder whose upload has had no answer for a segment's time counts as standing by.
  std::function<void(bool standing_by)> on_role = [](bool) {};
};

class uploader {
 public:
  /// Runs when nothing more will be sent. `error` is empty if finish() was called or the match has ended.
  using callback = std::function<void(std::string error)>;

  uploader(util::scheduler& clock, publishing::origin_client& origins, upload_options options, callback done);

  void add(hls_file file);
  /// No more files follow.
  void finish();

 private:
  enum class role : std::uint8_t { unknown, live, standby };

  struct waiting_file {
    hls_file file;
    millis since_ms = 0;  // when its newest bytes came
  };

  void continue_file(const hls_file& more);
  void drop_stale_files();
  void send_next();
  publishing::origin_request request_for(const waiting_file& waiting);
  void on_answers(const std::vector<publishing::origin_client::answer>& answers);
  void on_answer(const std::string& name, int status, const std::string& body);
  void tell_role(bool may_stand_by);
  void conclude(std::string error);

  util::scheduler& clock_;
  publishing::origin_client& origins_;
  upload_options options_;
  callback done_;
  std::deque<waiting_file> queue_;
  std::vector<waiting_file> sending_;     // the last files to leave the queue
  std::deque<waiting_file> setup_files_;  // the inits and playlists that have left it
  std::set<std::string> playlists_;       // whose first version has been queued
  util::timer final_timeout_;
  role role_ = role::unknown;
  bool may_stand_by_ = false;  // as on_role last heard
};

}  // namespace touchline::ingest
