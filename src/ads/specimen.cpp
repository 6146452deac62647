#include "ads/specimen.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <stdexcept>

#include "ads/pod.h"
#include "media/init_format.h"
#include "media/planned_rate.h"
#include "media/retiming.h"
#include "media/segment_template.h"
#include "media/unsupported.h"
#include "model/timeline.h"
#include "model/tracks.h"

namespace touchline::ads {
namespace {

/// Segments of one length that are no coincidence.
constexpr int min_alike = 3;

const std::string& bytes_of(const blob_table& read, const std::string& hash) {
  const shared_bytes& bytes = read.at(hash);
  if (!bytes) {
    throw std::runtime_error("the match's newest segments could not be read");
  }
  return *bytes;
}

std::string segment_of(const model::seal& sealed, track_id track, const blob_table& read) {
  std::string base;
  for (const std::string& hash : model::base_hashes(sealed, track)) {
    base += bytes_of(read, hash);
  }
  if (const std::uint32_t id = model::id_in_multiplex(sealed, track); id != 0) {
    base = media::separate_track(base, id);
  }
  const auto& listed = model::retimings(sealed, track);
  const std::vector<model::retiming> streams(listed.begin(), listed.end());
  return streams.empty() ? base
                         : media::retime(base, streams, model::seal_of_track(sealed, track).timescale());
}

}  // namespace

bool is_encoded_for(const model::advertising& all, double segment_s) {
  constexpr double tolerance_s = 0.002;
  return all.slots_per_segment() != 0 &&
         std::abs((segment_s / all.slots_per_segment()) - all.slot_s()) <= tolerance_s;
}

specimen_order::specimen_order(const model::catalogue& choices, std::vector<model::seal> recent)
    : takes_bands_(choices.pixels()) {
  const auto suits_creatives = [&choices](const model::seal& sealed) {
    return is_encoded_for(choices.advertising(), sealed.duration_ms() / 1000.0);
  };
  const auto as_long = [&recent](const model::seal& sealed) {
    return std::ranges::count(recent, sealed.duration_ms(), &model::seal::duration_ms);
  };
  const auto rank = [&](const model::seal& sealed) {
    const auto& tracks = sealed.tracks();
    return std::tuple(model::discontinuities(sealed), suits_creatives(sealed), as_long(sealed),
                      std::none_of(tracks.begin(), tracks.end(), std::mem_fn(&model::track::substituted)),
                      sealed.number());
  };
  usual_ = *std::ranges::max_element(recent, {}, rank);
  settled_ = std::ranges::any_of(recent, suits_creatives)
                 ? suits_creatives(usual_)
                 : as_long(usual_) >= min_alike && 2 * as_long(usual_) > std::ssize(recent);
  tracks_ = {0};
  for (track_id id = 1; std::cmp_less(id, usual_.tracks_size()); ++id) {
    const auto has_same_init = [&](track_id other) {
      return model::init_hash(usual_, other) == model::init_hash(usual_, id);
    };
    if (carries_ads(usual_.tracks(id)) && std::ranges::none_of(tracks_, has_same_init)) {
      tracks_.push_back(id);
      sound_track_ = sound_track_ == 0 && model::is_audio(usual_.tracks(id)) ? id : sound_track_;
    }
  }
  for (const track_id track : tracks_) {
    if (track == sound_track_ || model::is_separate_audio(usual_, track)) {
      std::ranges::copy_if(recent, std::back_inserter(heard_[track]), [&](const model::seal& sealed) {
        return model::has_track(sealed, track) && !model::is_gap(sealed, track) &&
               model::init_hash(sealed, track) == model::init_hash(usual_, track);
      });
    }
  }
}

std::set<std::string> specimen_order::blobs() const {
  std::set<std::string> hashes;
  for (const track_id track : tracks_) {
    hashes.insert(model::init_hash(usual_, track));
    std::ranges::move(model::base_hashes(usual_, track), std::inserter(hashes, hashes.end()));
  }
  for (const auto& [track, seals] : heard_) {
    for (const model::seal& sealed : seals) {
      std::ranges::move(model::base_hashes(sealed, track), std::inserter(hashes, hashes.end()));
    }
  }
  hashes.erase("");
  return hashes;
}

match_specimen specimen_order::assemble(const blob_table& read) const {
  media::require(!usual_.init_hash().empty(), "the match's video is not fragmented MP4");
  match_specimen match;
  for (const track_id track : tracks_) {
    const std::string& hash = model::init_hash(usual_, track);
    const std::string& init = bytes_of(read, hash);
    match.tracks.push_back({init, hash, segment_of(usual_, track, read),
                            media::planned_bits_per_s(usual_, track, init),
                            takes_bands_ && model::without_bands(usual_, track).empty()});
    if (heard_.contains(track) &&
        std::ranges::any_of(media::read_format(init).streams, &media::stream_format::sound)) {
      std::string& sound = track == sound_track_ ? match.recent_sound : match.tracks.back().recent_sound;
      sound = init;
      for (const model::seal& sealed : heard_.at(track)) {
        sound += segment_of(sealed, track, read);
      }
    }
  }
  return match;
}

}  // namespace touchline::ads
