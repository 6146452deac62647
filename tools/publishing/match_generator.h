// A believable match made from a seed: its catalogue, its events and stand-in video.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "model/match.pb.h"
#include "model/types.h"
#include "publishing/sources.h"

namespace touchline::publishing {

/// A stand-in part is an `mdat` box, whose header takes this much.
constexpr std::size_t min_part_bytes = 8;

/// A scenario's [match] table, with its defaults.
struct match_settings {
  std::uint64_t seed = 1;
  std::size_t min_segment_bytes = 4096;
  std::size_t max_segment_bytes = 4096;
  std::uint32_t cost = 1000;
  std::uint32_t parts = 1;  // at most one for each min_part_bytes
  std::size_t languages = 20;
  std::size_t stats = 12;
  std::size_t sponsors = 20;
  /// The first so many of those are packages. Their own sponsors come after all that a viewer chooses from.
  std::size_t packages = 0;
  std::uint32_t rotate_s = 30;
  std::uint32_t package_goal = 0;  // of one sponsor in each
  double tracking_hz = 10;         // 0: no tracking
  double incidents_per_minute = 2;
  double late_incident_share = 0.1;
  double retracted_goal_share = 0.1;
  millis feed_lead_ms = 3000;
  bool pixels = false;     // the overlay is in the picture, and has teams and a clock to show
  bool pictures = false;   // with `pixels`: viewers may choose any picture
  bool encrypted = false;  // under one key, which the cluster makes
  std::uint32_t rewind_s = 0;
};

/// Throws if a stand-in segment could be too small to mark its parts.
void require_room_for_parts(const match_settings& settings);

model::catalogue generate_catalogue(const match_settings& settings);

/// A cheap, pure function of the seed, the two sizes, the parts and the number.
std::string synthetic_base(const match_settings& settings, segment_number number);

/// synthetic_base, for ever.
class synthetic_video final : public video_source {
 public:
  explicit synthetic_video(const match_settings& settings) : settings_(settings) {}
  std::optional<base_segment> segment(segment_number number) override {
    return base_segment{.bytes = synthetic_base(settings_, number)};
  }

 private:
  match_settings settings_;
};

/// The same settings give the same events, however the calls to until() divide the time.
class match_generator final : public event_source {
 public:
  explicit match_generator(const match_settings& settings);
  ~match_generator() override;

  void begin(std::uint64_t next_seq, millis start_ms, millis played_ms) override;
  std::vector<overlay::event> until(millis match_ms) override;

  /// One more goal, at once. It is neither late nor retracted.
  void add_goal();

 private:
  class state;
  std::unique_ptr<state> state_;
};

}  // namespace touchline::publishing
