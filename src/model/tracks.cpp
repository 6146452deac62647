#include "model/tracks.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace touchline::model {
namespace {

/// A profile stays where it decides which devices can play, as ten bits do.
std::string family_of(const std::string& codec) {
  std::vector<std::string> fields = absl::StrSplit(codec, '.');
  fields.resize(4);
  const std::string& type = fields[0];
  if (type == "avc1" || type == "avc3") {
    const std::string profile = fields[1].substr(0, 2);
    return "avc." + std::max<std::string>(profile, "64");  // High covers those below it
  }
  if (type == "hvc1" || type == "hev1") {
    return "hevc." + fields[1];
  }
  if (type == "dvh1" || type == "dvhe" || type == "dav1") {
    return type + '.' + fields[1];
  }
  if (type == "av01" || type == "vp09") {
    return type + '.' + fields[1] + '.' + fields[3];
  }
  return codec == "mp4a.40.2" || codec == "mp4a.40.5" || codec == "mp4a.40.29" ? "aac" : codec;
}

}  // namespace

std::string codec_family(const track& one) {
  std::vector<std::string> codecs = absl::StrSplit(one.codecs(), ',');
  std::ranges::transform(codecs, codecs.begin(), family_of);
  std::ranges::sort(codecs);
  return absl::StrJoin(codecs, ",");
}

bool same_format(const track& a, const track& b) {
  return a.kind() == b.kind() && a.range() == b.range() &&
         a.without_bands().empty() == b.without_bands().empty() &&
         (a.codecs() == b.codecs() || codec_family(a) == codec_family(b));
}

bool are_like(const track& a, const track& b) {
  return same_format(a, b) && a.role() == b.role() && is_for_accessibility(a) == is_for_accessibility(b);
}

bool is_better_than_nothing(const track& chosen, const track& other) {
  return are_like(chosen, other) || (same_format(chosen, other) && !is_for_accessibility(other));
}

bool is_for_accessibility(const track& one) {
  return is_audio(one) && (one.role() == description_role || one.role() == intelligibility_role ||
                           std::ranges::any_of(one.characteristics(), [](const std::string& tag) {
                             return tag.starts_with("public.accessibility.");
                           }));
}

std::uint64_t bits_per_s(std::size_t bytes, millis duration_ms) {
  const auto over_ms = static_cast<std::uint64_t>(std::max<millis>(duration_ms, 1000));
  return (bytes * 8000 + over_ms - 1) / over_ms;
}

bool has_track(const seal& sealed, track_id id) {
  return id == 0 || id < sealed.tracks_size();
}

bool is_separate_audio(const seal& sealed, track_id id) {
  return id != 0 && has_track(sealed, id) && is_audio(sealed.tracks(id));
}

const std::string& without_bands(const seal& sealed, track_id id) {
  return (id < sealed.tracks_size() ? sealed.tracks(id) : sealed.sole_track()).without_bands();
}

bool has_bands(const catalogue& choices, const seal& sealed, track_id id) {
  return choices.pixels() && !is_separate_audio(sealed, id) && without_bands(sealed, id).empty();
}

std::vector<std::string> base_hashes(const seal& sealed, track_id id) {
  if (id == 0) {
    return {sealed.base_hash()};
  }
  const auto& hashes =
      (has_track(sealed, id) ? sealed.tracks(id) : track::default_instance()).media().hashes();
  return {hashes.begin(), hashes.end()};
}

std::uint32_t id_in_multiplex(const seal& sealed, track_id id) {
  return id < sealed.tracks_size() ? sealed.tracks(id).media().id_in_multiplex() : 0;
}

bool is_gap(const seal& sealed, track_id id, int part) {
  if (id == 0 ? !sealed.tracks().empty() && sealed.tracks(0).absent()
              : !has_track(sealed, id) || sealed.tracks(id).media().hashes().empty()) {
    return true;
  }
  const std::uint32_t wanted = id_in_multiplex(sealed, id);
  return wanted != 0 && part > 0 && part <= sealed.parts_size() &&
         sealed.parts(part - 1).durations_us().count(wanted) == 0;
}

std::int64_t duration_us(const part& one, std::uint32_t id_in_multiplex) {
  const auto exact = one.durations_us().find(id_in_multiplex);
  return exact != one.durations_us().end() ? exact->second : std::int64_t{one.duration_ms()} * 1000;
}

const std::string& init_hash(const seal& sealed, track_id id) {
  return id == 0 ? sealed.init_hash() : sealed.tracks(id).media().init_hash();
}

seal seal_of_track(const seal& sealed, track_id id) {
  seal one = sealed;
  one.clear_tracks();
  if (const std::string& cause = without_bands(sealed, id); !cause.empty()) {
    one.mutable_sole_track()->set_without_bands(cause);
  }
  if (id != 0) {
    const track_media& media = sealed.tracks(id).media();
    one.clear_base_hash();
    one.set_init_hash(media.init_hash());
    one.set_duration_ms(media.duration_ms());
    one.set_timescale(media.timescale());
    one.set_media_time(media.media_time());
    *one.mutable_retimings() = media.retimings();
    one.set_peak_bits_per_s(sealed.tracks(id).peak_bits_per_s());
    *one.mutable_rates() = sealed.tracks(id).rates();
  }
  return one;
}

std::vector<std::string> track_blobs(const seal& sealed) {
  std::vector<std::string> hashes;
  const auto add = [&](const std::string& hash) {
    if (!hash.empty() && hash != sealed.base_hash() && std::ranges::count(hashes, hash) == 0) {
      hashes.push_back(hash);
    }
  };
  for (const track& each : sealed.tracks()) {
    add(each.media().init_hash());
    std::ranges::for_each(each.media().hashes(), add);
  }
  return hashes;
}

}  // namespace touchline::model
