// One member of the audience: a player with a seeded behaviour, which hands all that it sees to the checker.
#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <functional>
#include <optional>

#include "model/types.h"
#include "player/viewer.h"
#include "rehearsal/checker/response_checker.h"
#include "rehearsal/load/clocks.h"
#include "rehearsal/load/track_fetcher.h"
#include "rehearsal/scenario/rewinder.h"

namespace touchline::rehearsal {

/// A viewer's own line. The network knows it by the address from which that group connects.
struct viewer_line {
  viewer_line(double rate, io::loop& owner, std::string match, const http::http_client_options& from)
      : mbit_s(rate), group(owner, std::move(match), from) {}

  double mbit_s;
  player::viewer_group group;
};

/// What a worker's virtual viewers share. All of it outlives them.
struct viewer_context {
  const scenario& settings;
  const audience& population;
  const name_table& names;
  const match_facts& facts;
  player::viewer_group& group;
  clocks& time;
  response_checker& checker;
  counters& results;
  bool peer = false;
  bool site_distances = false;
  bool released_player = false;
  /// Only where the network applies the round trips: a group for each site's viewers, with their address.
  std::deque<player::viewer_group> site_groups;
  match_key key;  // of an encrypted match
  /// Only where viewers have lines of their own. No two who watch at once have the same seat.
  std::function<std::unique_ptr<viewer_line>(site_id nearest, std::uint64_t seat)> line_for;
  std::uint32_t watching = 0;
  std::uint64_t unconfirmed = 0;  // acknowledgements

  player::viewer_group& group_near(site_id site) {
    return site_groups.empty() ? group : site_groups.at(site);
  }
};

class virtual_viewer final : private player::viewer_observer {
 public:
  /// Where it will most likely be served.
  static node_index likely_machine(const viewer_context& shared, site_id nearest, const rng& own);

  virtual_viewer(viewer_context& shared, site_id nearest, rng own, std::uint64_t seat);

  /// Returns how long it means to stay.
  millis arrive();
  void leave();
  void leave(bool goodbye);

  /// These do nothing unless it is watching.
  void change_to(combination choice);
  void change_anyhow(rng& from);
  void lose_connection();

  [[nodiscard]] const viewer_record& record() const { return record_; }
  [[nodiscard]] wire::session_record acknowledged_runs() const;

 private:
  struct run {
    segment_number first = 0;
    segment_number last = 0;
    std::uint16_t sponsor = 0;
  };
  enum stream : std::uint8_t {
    first_choices,
    changes,
    stalls,
    join_origins,
    repeats,
    stay,
    departure,
    devices,
    member_id,
    renditions,
    rewinds
  };

  std::string join_origin(unsigned attempt) override;
  millis round_trip_ms(std::string_view origin) override;
  void join_began() override;
  void joined(std::string_view session, std::string_view origin, segment_number next) override;
  void join_failed(int status, std::string_view detail) override;
  void delivered(const player::delivery& response) override;
  void undelivered(segment_number number, int status, std::string_view origin) override;
  void listed(const player::playlist_span& span, millis sent_ms, std::string_view origin) override;
  void acknowledged(segment_number number, std::string_view sponsor) override;
  void confirmed(segment_number number) override;
  void confirmed_unacknowledged(segment_number number) override;
  void write_refused(int status, std::string_view detail) override;
  void connecting() override {
    context_.results.add(count::connections, context_.facts.second(context_.time.now_ms()));
  }
  void cdn_failed(int status) override;
  void hedged(std::string_view origin) override;
  void told_to_stay(std::string_view origin) override { note_miss(origin, miss::told_to_stay); }
  void false_alarm() override {
    context_.results.add(count::false_alarms, context_.facts.second(context_.time.now_ms()));
  }

  static combination first_choice(const viewer_context& shared, site_id nearest, const rng& own);
  void plan_change(std::uint32_t nth);
  void plan_stall(std::uint32_t nth);
  void choose_rendition(rng from);
  void follow_ladder(const player::delivery& got);
  void seek_after(segment_number delivered);
  void fetch_init(track_id track);
  void fetch_key();
  void fetch_commentary(const player::delivery& picture);
  void send_change();
  void change_confirmed(combination choice, std::uint64_t version, millis sent_ms);
  [[nodiscard]] std::string peer_path(combination choice) const;
  void note_miss(std::string_view origin, int status);
  void report_finding(topic about, std::string_view origin, std::string_view what);

  viewer_context& context_;
  rng rng_;
  viewer_record record_;
  std::unique_ptr<viewer_line> line_;  // null unless it has one of its own
  player::viewer viewer_;
  track_fetcher tracks_;
  util::timer join_timer_;
  util::timer change_timer_;
  util::timer stall_timer_;
  absl::InlinedVector<run, 1> runs_;
  absl::InlinedVector<segment_number, 4>
      unconfirmed_;  // of those that it has acknowledged for the first time
  std::optional<rewinder> rewinder_;
  std::optional<combination> wanted_;  // a change that has not been sent yet
  segment_number listed_end_ = 0;
  track_id commentary_track_ = 0;  // whose init it has; 0 for none
  bool has_init_ = false;          // of its rendition
  bool changing_ = false;
  bool present_ = false;  // it has joined and not left
};

}  // namespace touchline::rehearsal
