#include "transcoder/hls_source.h"

extern "C" {
#include <libavutil/time.h>
}

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "media/hls_attributes.h"
#include "media/hls_playlist.h"

namespace touchline::ingest {
namespace {

/// A smaller step back is not a new start.
constexpr std::int64_t max_overlap_us = 200'000;

std::vector<sound_rendition> sounds_of(const chosen_variant& variant, bool picture_has_sound) {
  std::vector<sound_rendition> sounds = variant.sounds;
  if (sounds.empty() && !picture_has_sound) {
    std::ranges::transform(variant.sound_only_uris, std::back_inserter(sounds),
                           [](const std::string& uri) { return sound_rendition{uri}; });
  }
  return sounds;
}

/// The URI of the one that has taken the place of `former[index]`, or empty.
std::string successor_of(const std::vector<sound_rendition>& former, std::size_t index,
                         const std::vector<sound_rendition>& now) {
  const auto labels_of = [](const std::vector<sound_rendition>& sounds) {
    std::vector<sound_label> labels;
    std::ranges::transform(sounds, std::back_inserter(labels), &sound_rendition::label);
    return labels;
  };
  const auto places = match_commentaries(labels_of(former), labels_of(now));
  const auto found = std::ranges::find(places, std::optional(index));
  return found == places.end() ? "" : now[found - places.begin()].uri;
}

}  // namespace

hls_source::hls_source(connection& line, const read_settings& settings, const wanted_commentaries& wanted,
                       omissions& left_out)
    : line_(line), settings_(settings), left_out_(left_out), client_(settings) {
  const fetched_file playlist = client_.read(*line.bytes(), settings.location);
  av::check(playlist.error, "read " + settings.input.shown());
  line.leave_to_hls();
  if (const std::optional<chosen_variant> variant = choose_variant(playlist.bytes)) {
    left_out.add_all(media::read_playlist(playlist.bytes).left_out);
    left_out.add_all(variant->left_out);
    open_variant(*variant, playlist.url);
    assign_tracks(wanted);
    open_subtitles(*variant, playlist.url);
  } else {
    open_picture({settings.location}, playlist, wanted);
    std::ranges::generate(lanes_.front().tracks, [track = picture_track]() mutable { return ++track; });
  }
}

hls_source::lane& hls_source::add_lane(playlist_address address, const fetched_file& playlist,
                                       track_choice tracks) {
  // Live sound may come later, like any commentary.
  if (tracks.has_picture || contents_.is_recording) {
    av::check(playlist.error, "read a media playlist of " + settings_.input.shown());
  }
  return lanes_.emplace_back(
      std::make_unique<hls_fetcher>(std::move(address), playlist, client_, settings_, left_out_), settings_,
      std::move(tracks), left_out_);
}

void hls_source::open_picture(playlist_address address, const fetched_file& playlist,
                              const wanted_commentaries& wanted) {
  lane& picture = add_lane(std::move(address), playlist, {.commentaries = wanted});
  const auto contents = picture.rendition.open([this] { return !line_.is_hung_up(); });
  if (!contents) {
    throw std::runtime_error(fmt::format("no segment of {} could be read", settings_.input.shown()));
  }
  contents_ = *contents;
  picture.tracks.resize(wanted.value_or(contents_.sounds).size());
}

void hls_source::open_sound(playlist_address address, const sound_label& listed) {
  const fetched_file playlist = client_.get(address.url);
  lane& sound = add_lane(std::move(address), playlist,
                         {.commentaries = std::vector<sound_label>(1), .has_picture = false});
  sound.tracks.resize(1);
  const auto contents = sound.rendition.open(
      [&] { return !line_.is_hung_up() && av_gettime_relative() - playlist.asked_us < max_hole_us; });
  contents_.sounds.push_back(
      contents && !contents->sounds.empty() ? completed(listed, contents->sounds.front()) : listed);
}

/// The audio streams are in ffprobe's order: those with playlists of their own, and then the picture's.
void hls_source::open_variant(const chosen_variant& variant, const std::string& master_url) {
  const std::string url = resolve_uri(master_url, variant.uri);
  open_picture({url, &chosen_variant::uri}, client_.get(url), std::nullopt);
  std::vector<sound_label> with_picture = std::exchange(contents_.sounds, {});
  const bool has_sound = !with_picture.empty();
  const std::vector<sound_rendition> sounds = sounds_of(variant, has_sound);
  auto unnamed = with_picture.begin();
  for (std::size_t index = 0; index < sounds.size(); ++index) {
    const auto& [uri, label] = sounds[index];
    if (uri.empty() && unnamed != with_picture.end()) {
      *unnamed = completed(label, *unnamed);
      ++unnamed;
    } else if (lanes_.size() == max_tracks) {
      left_out_.add(further_sound);
    } else if (!uri.empty()) {
      const auto find = [sounds, index, has_sound](const chosen_variant& now) {
        return successor_of(sounds, index, sounds_of(now, has_sound));
      };
      open_sound({resolve_uri(master_url, uri), find}, label);
    }
  }
  std::ranges::move(with_picture, std::back_inserter(contents_.sounds));
}

void hls_source::open_subtitles(const chosen_variant& variant, const std::string& master_url) {
  std::set<std::string> taken;
  for (const std::string& tag : variant.subtitle_tags) {
    if (subtitles_.size() == media::max_subtitle_tracks) {
      left_out_.add("subtitles beyond 16 tracks");
      return;
    }
    const auto find = [name = media::attribute_of(tag, "NAME")](const chosen_variant& now) {
      const auto same = std::ranges::find(
          now.subtitle_tags, name, [](const std::string& each) { return media::attribute_of(each, "NAME"); });
      return same == now.subtitle_tags.end() ? "" : media::attribute_of(*same, "URI");
    };
    const std::string url = resolve_uri(master_url, media::attribute_of(tag, "URI"));
    // A live source's picture does not wait for the first poll.
    const fetched_file first = contents_.is_recording ? client_.get(url) : fetched_file{.url = url};
    try {
      subtitles_.emplace_back(
          subtitle_attributes(media::read_subtitle_attributes(tag.substr(tag.find(':') + 1)), taken),
          std::make_unique<hls_fetcher>(playlist_address{url, find}, first, client_, settings_, left_out_),
          left_out_);
    } catch (const std::runtime_error&) {
      left_out_.add(unreadable_subtitles);
    }
  }
}

void hls_source::assign_tracks(const wanted_commentaries& wanted) {
  const auto commentaries = match_commentaries(wanted.value_or(contents_.sounds), contents_.sounds);
  auto commentary = commentaries.begin();
  for (std::size_t index = 1; index <= lanes_.size(); ++index) {
    for (std::optional<std::size_t>& track : lanes_[index % lanes_.size()].tracks) {
      track = *commentary ? std::optional(picture_track + 1 + **commentary) : std::nullopt;
      ++commentary;
    }
  }
}

void hls_source::take_turn(lane& which) {
  const AVPacket& data = *which.next->data;
  const std::int64_t stamp_us = data.dts != AV_NOPTS_VALUE ? data.dts : data.pts;
  if (stamp_us == AV_NOPTS_VALUE) {
    return;
  }
  if (which.turn_us && stamp_us + which.shift_us < *which.turn_us - max_overlap_us) {
    which.shift_us = *which.turn_us + data.duration - stamp_us;
  }
  which.turn_us = stamp_us + which.shift_us;
}

/// Sound in the picture's own segments goes when it comes.
void hls_source::advance_picture() {
  lane& picture = lanes_.front();
  picture.next = picture.rendition.read([this] { return !line_.is_hung_up(); });
  if (picture.next && picture.next->track == picture_track) {
    take_turn(picture);
  }
}

/// Live sound is waited for until the picture's next segment has been there for a segment's length.
void hls_source::advance_sound(lane& sound) {
  const lane& picture = lanes_.front();
  sound.next = sound.rendition.read([&, since_us = av_gettime_relative()]() mutable {
    const hls_fetcher& pictures = picture.rendition.fetcher();
    const std::int64_t now_us = av_gettime_relative();
    since_us = !sound.rendition.fetcher().is_recording() && (pictures.has_more() || pictures.is_over())
                   ? since_us
                   : now_us;
    return !line_.is_hung_up() && !sound.is_absent && now_us - since_us <= picture.rendition.segment_us();
  });
  const bool is_back = std::exchange(sound.is_absent, !sound.next);
  if (!sound.next) {
    return;
  }
  take_turn(sound);
  // Once both have started again, their timestamps can be compared again.
  if (is_back || (sound.shift_us != sound.agreed_shift_us && picture.shift_us != sound.agreed_shift_us)) {
    sound.shift_us = sound.agreed_shift_us = picture.shift_us;
    sound.turn_us.reset();
    take_turn(sound);
  }
}

void hls_source::add_subtitles(source_packet& packet) {
  picture_us_ += packet.data->duration;
  if (!contents_.is_recording && std::exchange(offered_us_, packet.offered_us) != packet.offered_us) {
    std::ranges::for_each(subtitles_, &hls_subtitles::expect_more);
  }
  for (hls_subtitles& each : subtitles_) {
    each.read(picture_us_, packet.subtitles);
  }
}

std::optional<source_packet> hls_source::read() {
  for (;;) {
    lane* first = nullptr;
    for (lane& each : lanes_) {
      if (!each.next) {
        &each == &lanes_.front() ? advance_picture() : advance_sound(each);
      }
      if (each.next && (first == nullptr || each.turn_us < first->turn_us)) {
        first = &each;
      }
    }
    if (first == nullptr) {
      return std::nullopt;
    }
    source_packet packet = *std::exchange(first->next, std::nullopt);
    if (packet.track == picture_track) {
      add_subtitles(packet);
    }
    if (const auto track =
            packet.track == picture_track ? picture_track : first->tracks.at(packet.track - 1)) {
      packet.track = *track;
      return packet;
    }
    left_out_.add(further_sound);
  }
}

bool hls_source::lacks_its_end() const {
  return std::ranges::any_of(lanes_, [](const lane& each) {
    return each.rendition.fetcher().is_over() && each.rendition.fetcher().lacks_its_end();
  });
}

}  // namespace touchline::ingest
