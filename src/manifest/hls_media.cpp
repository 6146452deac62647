// A media playlist. A player that does not know the tags of low-latency HLS plays the whole segments.
#include <fmt/format.h>

#include "manifest/dates.h"
#include "manifest/hls.h"
#include "manifest/long_list.h"
#include "util/bytes.h"

namespace touchline::manifest {
namespace {

class playlist_writer {
 public:
  playlist_writer(const segment_list& list, bool alternative, key_tags keys)
      : list_(list), alternative_(alternative), keys_(list.offers_keys ? keys : key_tags::drm_systems) {}

  std::string write() && {
    write_head();
    const listed_segment* previous = nullptr;
    for (const listed_segment& segment : list_.segments) {
      write_segment(segment, std::exchange(previous, &segment));
    }
    if (list_.next_key) {
      write_next_key(*list_.next_key);
    }
    if (list_.edge) {
      write_edge(*list_.edge);
    }
    text_ += list_.ended ? "#EXT-X-ENDLIST\n" : "";
    return std::move(text_);
  }

 private:
  template <class... Arguments>
  void print(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    fmt::format_to(std::back_inserter(text_), format, std::forward<Arguments>(arguments)...);
  }

  /// For the end of a name, after that separator.
  [[nodiscard]] std::string rendition_parameter(track_id served, char separator) const {
    return served == list_.track ? "" : fmt::format("{}rendition={}", separator, served);
  }

  void write_head() {
    print("#EXTM3U\n#EXT-X-VERSION:{}\n#EXT-X-TARGETDURATION:{}\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES",
          list_.skipped ? 9 : 6, list_.target_duration_s);
    if (list_.can_skip) {
      print(",CAN-SKIP-UNTIL={}", skip_boundary_targets * list_.target_duration_s);
    }
    const millis start_behind_s = (list_.start_behind_ms + 500) / 1000;
    if (list_.part_target_ms) {
      // HLS recommends holding back three parts.
      const double target_s = static_cast<double>(*list_.part_target_ms) / 1000;
      print(",PART-HOLD-BACK={:.3f}\n#EXT-X-PART-INF:PART-TARGET={:.3f}", 3 * target_s, target_s);
    } else if (!list_.ended && !list_.is_long && start_behind_s < 3 * millis{list_.target_duration_s}) {
      // Left to itself a player starts three target durations behind. FFmpeg refuses a master with this tag.
      print("\n#EXT-X-START:TIME-OFFSET=-{}", start_behind_s);
    }
    // Shaka takes an offset of 0 for none.
    text_ += list_.is_long ? "\n#EXT-X-START:TIME-OFFSET=0.001" : "";
    // Shaka takes any other live list for a window that slides with the clock, and jumps clear of its head.
    text_ += list_.has_its_start && list_.for_script ? "\n#EXT-X-PLAYLIST-TYPE:EVENT" : "";
    const listed_segment first = list_.segments.empty() ? listed_segment{} : list_.segments.front();
    print("\n#EXT-X-MEDIA-SEQUENCE:{}\n", list_.skipped ? list_.skipped->first : first.number);
    // Shaka gives parts the sequence of a playlist that states none, and shows no cues of another sequence.
    // Apple's rules want it always stated.
    if (!list_.for_script || !list_.part_target_ms ||
        (!list_.segments.empty() && list_.segments.back().discontinuities != 0)) {
      print("#EXT-X-DISCONTINUITY-SEQUENCE:{}\n",
            list_.skipped ? list_.skipped->discontinuities : first.discontinuities);
    }
    text_ += list_.content.of == list_content::type::key_frames ? "#EXT-X-I-FRAMES-ONLY\n" : "";
    if (list_.skipped) {
      print("#EXT-X-SKIP:SKIPPED-SEGMENTS={}\n{}", first.number - list_.skipped->first,
            first.discontinuities != list_.skipped->last_discontinuities ? "#EXT-X-DISCONTINUITY\n" : "");
    }
    text_ += list_.init_came_late ? "#EXT-X-MAP:URI=\"init.mp4\"\n" : "";
  }

  void write_segment(const listed_segment& segment, const listed_segment* previous) {
    if (previous != nullptr && segment.discontinuities != previous->discontinuities) {
      text_ += "#EXT-X-DISCONTINUITY\n";
    }
    const bool new_key = segment.key != nullptr && (previous == nullptr || previous->key == nullptr ||
                                                    segment.key->id() != previous->key->id() ||
                                                    segment.key->iv() != previous->key->iv());
    write_encoder_keys(segment);
    if (new_key) {
      write_keys("#EXT-X-KEY:", *segment.key);
    }
    if (!segment.init_hash.empty() &&
        (new_key || previous == nullptr || segment.init_hash != previous->init_hash)) {
      write_map(segment.init_hash, segment.key);
    }
    text_ += segment.gap ? "#EXT-X-GAP\n" : "";
    write_date(segment, previous == nullptr || segment.discontinuities != previous->discontinuities);
    write_parts(segment);
    if (!segment.open) {
      print("#EXTINF:{}.{:03},\n{}\n", segment.duration_ms / 1000, segment.duration_ms % 1000,
            name_of(segment));
    }
  }

  [[nodiscard]] std::string name_of(const listed_segment& segment) const {
    switch (list_.content.of) {
      case list_content::type::key_frames:
        return fmt::format("iframes/{}.mp4", segment.number);
      case list_content::type::subtitles:
        return fmt::format("{}.vtt", segment.number);
      default:
        return fmt::format("{}.m4s{}", segment.number, rendition_parameter(segment.served, '?'));
    }
  }

  /// Dates would be two thirds of a long list, so it leaves out those that a player can work out.
  void write_date(const listed_segment& segment, bool is_needed) {
    constexpr millis max_drift_ms = 20;
    if (is_needed || !list_.is_long || std::abs(segment.date_ms - next_date_ms_) > max_drift_ms) {
      print("#EXT-X-PROGRAM-DATE-TIME:{}\n", date_text(segment.date_ms));
      next_date_ms_ = segment.date_ms;
    }
    next_date_ms_ += segment.duration_ms;
  }

  void write_map(const std::string& init_hash, const model::content_key* key) {
    std::string query = key == nullptr ? "" : "&key=" + util::to_hex(key->id());
    // The init holds the IV, and a key service may give the same id again with another.
    query += key == nullptr || list_.offers_keys ? "" : "&iv=" + util::to_hex(key->iv());
    print("#EXT-X-MAP:URI=\"init.mp4?v={}{}{}\"\n", util::to_hex(init_hash), query,
          alternative_ ? "&alternative=1" : "");
  }

  void write_encoder_keys(const listed_segment& segment) {
    if (segment.gap || segment.key_tags == encoder_keys_) {
      return;
    }
    encoder_keys_ = segment.key_tags;
    text_ += encoder_keys_.empty() ? "#EXT-X-KEY:METHOD=NONE\n" : "";
    for (const std::string_view attributes : encoder_keys_) {
      print("#EXT-X-KEY:{}\n", attributes);
    }
  }

  void write_keys(std::string_view start, const model::content_key& key) {
    for (const std::string& attributes : key_attributes(key, keys_, session_path())) {
      print("{}{}\n", start, attributes);
    }
  }

  /// A player that takes the hint asks at a time of its own choosing before that date.
  void write_next_key(const coming_key& next) {
    if (next.starts_next_part && list_.edge && !list_.segments.empty()) {
      write_keys("#EXT-X-KEY:", *next.key);  // for the part that is hinted at
      write_map(list_.segments.back().init_hash, next.key);
    } else {
      write_keys(
          fmt::format("#EXT-X-PRELOAD-HINT:TYPE=KEY,DATE-OF-FIRST-USE=\"{}\",", date_text(next.first_use_ms)),
          *next.key);
    }
  }

  [[nodiscard]] std::string_view session_path() const { return list_.track == 0 ? "" : "../../"; }

  void write_parts(const listed_segment& segment) {
    for (std::size_t index = 0; index < segment.parts.size(); ++index) {
      // Shaka adds these up, and drops a part that is a millisecond from where it expects it.
      const auto [length_us, gap] = segment.parts[index];
      // Any part of sound could be called independent, but hls.js stalls if it starts a commentary in
      // mid-segment.
      print("#EXT-X-PART:DURATION={:.{}f},URI=\"{}.m4s?part={}{}\"{}{}\n",
            static_cast<double>(length_us) / 1e6, length_us % 1000 == 0 ? 3 : 6, segment.number, index,
            rendition_parameter(segment.served, '&'), index == 0 ? ",INDEPENDENT=YES" : "",
            gap ? ",GAP=YES" : "");
    }
  }

  void write_edge(const live_edge& edge) {
    print("#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"{}.m4s?part={}{}\"\n", edge.next.number, edge.next.index,
          rendition_parameter(edge.next_served, '&'));
    for (const track_id id : edge.other_tracks) {
      print("#EXT-X-RENDITION-REPORT:URI=\"{}{}live.m3u8\",LAST-MSN={},LAST-PART={}\n", session_path(),
            id == 0 ? "" : fmt::format("tracks/{}/", id), edge.newest.number, edge.newest.index);
    }
  }

  const segment_list& list_;
  bool alternative_;
  key_tags keys_;
  std::vector<std::string_view> encoder_keys_;  // those in force
  millis next_date_ms_ = 0;
  std::string text_;
};

}  // namespace

std::string media_playlist(const segment_list& list, bool alternative, key_tags keys) {
  return playlist_writer(list, alternative, keys).write();
}

}  // namespace touchline::manifest
