#include "media/hls_cues.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/time/time.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "media/hls_attributes.h"
#include "util/bytes.h"

namespace touchline::media {
namespace {

double ms_in(const std::string& text) {
  return seconds_in(text) * 1000;
}

std::optional<double> date_ms_of(const std::string& text) {
  absl::Time time;
  return absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) && time > absl::UnixEpoch() &&
                 time < absl::FromUnixSeconds(UINT32_MAX)
             ? std::optional(absl::ToDoubleMilliseconds(time - absl::UnixEpoch()))
             : std::nullopt;
}

splice_info own_splice() {
  splice_info info;
  info.splices.emplace_back().set_type(splice::break_start);
  return info;
}

/// What a tag says that its start means. Packagers repeat the bytes of a break's start until its end.
enum class stage : std::uint8_t { as_cued, continues, returns };

class tag_reader {
 public:
  explicit tag_reader(std::set<std::string>& left_out) : left_out_(left_out) {}

  void read(const std::string& line) {
    const auto [tag, value] = split_at(line, ':');
    if (tag == "#EXTINF") {
      announced_ms_ = ms_in(value);
    } else if (!tag.starts_with('#') && announced_ms_) {
      position_ms_ += *std::exchange(announced_ms_, std::nullopt);
      cues_.segment_ends_ms.push_back(std::llround(position_ms_));
    } else if (tag == "#EXT-X-PROGRAM-DATE-TIME") {
      if (const auto date_ms = date_ms_of(value)) {
        positions_by_date_[*date_ms] = position_ms_;
      }
    } else if (tag == "#EXT-X-DATERANGE") {
      ranges_.emplace_back(line, position_ms_);
    } else if (tag == "#EXT-X-CUE-OUT" || tag == "#EXT-X-CUE-OUT-CONT") {
      read_cue_out(absl::AsciiStrToUpper(line), value);
    } else if (tag == "#EXT-X-CUE-IN") {
      add(own_splice(), {position_ms_, position_ms_, 0, stage::returns});
    } else if (tag == "#EXT-OATCLS-SCTE35" || tag == "#EXT-X-SPLICEPOINT-SCTE35") {
      read_base64(value, {position_ms_, position_ms_});
    } else if (tag == "#EXT-X-SCTE35") {
      read_scte35(line);
    } else if (tag == "#EXT-X-CUE") {
      left_out_.insert("EXT-X-CUE tags");
    }
  }

  /// A date range may come before the dates that place it.
  hls_cues finish() {
    for (const auto& [line, tag_ms] : ranges_) {
      read_range(line, tag_ms);
    }
    drop_withdrawn();
    return std::move(cues_);
  }

 private:
  struct timing {
    double time_ms = 0;
    double tag_ms = 0;
    double duration_ms = 0;
    stage meant = stage::as_cued;
  };

  void drop_withdrawn() {
    std::vector<splice> kept;
    for (splice& next : cues_.splices) {
      const auto latest = kept.end() - std::min<std::ptrdiff_t>(std::ssize(kept), max_pending_splices);
      kept.erase(
          std::remove_if(latest, kept.end(), [&next](const splice& each) { return withdraws(next, each); }),
          kept.end());
      kept.push_back(std::move(next));
    }
    cues_.splices = std::move(kept);
  }

  void read_scte35(const std::string& line) {
    const double start_ms = position_ms_ - ms_in(attribute_of(line, "ELAPSED"));
    const stage meant = attribute_of(line, "CUE-OUT") == "CONT" ? stage::continues : stage::as_cued;
    read_base64(attribute_of(line, "CUE"),
                attribute_of(line, "CUE-IN") == "YES" && attribute_of(line, "CUE-OUT") != "YES"
                    ? timing{position_ms_, position_ms_, 0, stage::returns}
                    : timing{start_ms, position_ms_, ms_in(attribute_of(line, "DURATION")), meant});
  }

  void add(splice_info info, const timing& stated) {
    info.default_duration(std::llround(stated.duration_ms));
    const bool has_end = std::ranges::count(info.splices, splice::break_end, &splice::type) > 0;
    for (splice& each : info.splices) {
      if (each.type() == splice::break_start && stated.meant == stage::returns && !has_end) {
        each.set_type(splice::break_end);
      } else if (each.type() == splice::break_start && stated.meant == stage::continues) {
        each.set_event_id(continuing_event);
      }
      each.set_time_ms(std::llround(stated.time_ms));
      each.set_notice_ms(each.time_ms() - std::llround(stated.tag_ms));
      cues_.splices.push_back(each);
    }
  }

  /// Its value is `30`, `DURATION=30` or nothing. Within a break it is `8/30` or `ElapsedTime=8,Duration=30`.
  void read_cue_out(const std::string& line, const std::string& value) {
    const auto [first, second] = split_at(split_at(value, ',').first, '/');
    const double elapsed_ms = ms_in(second.empty() ? "" : first) + ms_in(attribute_of(line, "ELAPSEDTIME"));
    const double duration_ms =
        std::max(ms_in(second.empty() ? first : second), ms_in(attribute_of(line, "DURATION")));
    add(own_splice(), {position_ms_ - elapsed_ms, position_ms_, duration_ms,
                       line.starts_with("#EXT-X-CUE-OUT-CONT") ? stage::continues : stage::as_cued});
  }

  void read_base64(const std::string& text, const timing& stated) {
    std::string section;
    if (const auto info = absl::Base64Unescape(text, &section) ? read_splice_info(section) : std::nullopt) {
      add(*info, stated);
    } else {
      left_out_.insert(unreadable_cues);
    }
  }

  [[nodiscard]] std::optional<double> position_of(const std::string& date) const {
    const auto date_ms = date_ms_of(date);
    if (!date_ms || positions_by_date_.empty()) {
      return std::nullopt;
    }
    const auto later = positions_by_date_.upper_bound(*date_ms);
    const auto& [known_ms, position_ms] = later == positions_by_date_.begin() ? *later : *std::prev(later);
    return position_ms + *date_ms - known_ms;
  }

  /// Tags with one ID describe one range. Only its cue says whether that is a break or, say, a programme.
  void read_range(const std::string& line, double tag_ms) {
    const auto stated_start_ms = position_of(attribute_of(line, "START-DATE"));
    const auto [known, is_new] =
        starts_ms_.try_emplace(attribute_of(line, "ID"), stated_start_ms.value_or(tag_ms));
    const double start_ms = known->second;
    const double duration_ms = ms_in(attribute_of(line, "DURATION"));
    const double end_ms =
        position_of(attribute_of(line, "END-DATE"))
            .value_or(duration_ms > 0 && (stated_start_ms || !is_new) ? start_ms + duration_ms : tag_ms);
    const double planned_ms = duration_ms > 0 ? duration_ms : ms_in(attribute_of(line, "PLANNED-DURATION"));
    bool has_cue = false;
    for (const auto& [name, value] : attributes_of(line)) {
      if (!name.starts_with("SCTE35-")) {
        continue;
      }
      has_cue = true;
      const std::string digits = split_at(absl::AsciiStrToLower(std::string(value)), 'x').second;
      if (const auto info = read_splice_info(util::from_hex(digits).value_or(""))) {
        add(*info, name == "SCTE35-IN" ? timing{end_ms, tag_ms, 0, stage::returns}
                                       : timing{start_ms, tag_ms, planned_ms});
      } else {
        left_out_.insert(unreadable_cues);
      }
    }
    if (!has_cue) {
      left_out_.insert("date ranges");
    }
  }

  std::set<std::string>& left_out_;
  hls_cues cues_;
  double position_ms_ = 0;
  std::optional<double> announced_ms_;
  std::map<double, double> positions_by_date_;
  std::vector<std::pair<std::string, double>> ranges_;
  std::map<std::string, double> starts_ms_;  // of date ranges, by ID
};

}  // namespace

hls_cues read_cue_tags(std::span<const std::string_view> lines, std::set<std::string>& left_out) {
  tag_reader reader(left_out);
  for (const std::string_view line : lines) {
    reader.read(std::string(line));
  }
  return reader.finish();
}

}  // namespace touchline::media
