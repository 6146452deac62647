#include "manifest/segment_list.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "manifest/periods.h"
#include "manifest/targets.h"
#include "manifest/track_source.h"
#include "model/key_schedule.h"
#include "model/timeline.h"
#include "model/tracks.h"

namespace touchline::manifest {
namespace {

/// A player at the live edge is three parts behind it, and starts at a segment's first.
constexpr segment_number segments_with_parts = 3;

/// Of a seal or a track_media.
template <class Media>
media_span span_of(const Media& media) {
  return {media.timescale(), model::presentation_time(media), media.duration_ticks()};
}

std::size_t listed_count(const feed::match& match, const listing_options& options) {
  if (options.exactly) {
    return *options.exactly;
  }
  std::size_t count = 0;
  millis listed_ms = 0;
  const millis required_ms = millis{target_duration_s(match)} * 3000;  // RFC 8216, 6.2.2
  const std::size_t most = feed::retained_count(match, std::max(options.most, options.least));
  for (const auto& held : match.seals | std::views::reverse | std::views::take(most)) {
    const bool enough =
        listed_ms > max_listed_ms || (count >= usual_listed_segments && listed_ms >= required_ms);
    if (enough && count >= options.least) {
      break;
    }
    ++count;
    listed_ms += held->sealed.duration_ms();
  }
  return count;
}

listed_segment describe(const feed::match& match, const model::seal& sealed, track_id wanted,
                        const model::seal& latest) {
  const auto [source, track, init_hash] = source_of(sealed, wanted, latest);
  const bool has_media = source == track_source::type::media;
  const model::track_media* media =
      has_media && !sealed.tracks().empty() ? &sealed.tracks(track).media() : nullptr;
  listed_segment listed{
      .sealed = &sealed,
      .number = sealed.number(),
      .served = track,
      .init_hash = init_hash,
      .key = sealed.has_keys() ? &sealed.keys().current() : nullptr,
      .discontinuities = model::discontinuities(sealed),
      .date_ms = sealed.time_ms() + sealed.date_offset_ms() + (media != nullptr ? media->offset_ms() : 0),
      .duration_ms = media != nullptr ? media->duration_ms() : sealed.duration_ms(),
      .media = track == 0 || media == nullptr ? span_of(sealed) : span_of(*media),
      .gap = source == track_source::type::gap,
      .substituted = track != wanted || (media != nullptr && sealed.tracks(track).substituted()),
      .open = sealed.number() == match.next()};
  const auto& key_tags = track == 0 || media == nullptr ? sealed.key_tags() : media->key_tags();
  listed.key_tags.assign(key_tags.begin(), key_tags.end());
  if (sealed.number() + segments_with_parts >= match.next() && is_low_latency(match) &&
      parts_fit_target(sealed)) {
    for (int index = 0; index < sealed.parts_size(); ++index) {
      listed.parts.push_back(
          {model::duration_us(sealed.parts(index), has_media ? model::id_in_multiplex(sealed, track) : 0),
           has_media ? model::is_gap(sealed, track, index + 1) : listed.gap});
    }
  }
  return listed;
}

live_edge edge_of(const feed::match& match, track_id own, track_id next_served) {
  const model::seal& latest = match.open_parts() > 0 ? match.open->sealed : match.newest_seal();
  live_edge edge{{latest.number(), latest.parts_size() - 1}, {match.next(), match.open_parts()}, next_served};
  for (track_id id = 0; std::cmp_less(id, latest.tracks_size()); ++id) {
    if (id != own && !latest.tracks(id).absent()) {
      edge.other_tracks.push_back(id);
    }
  }
  return edge;
}

/// A segment may be sealed before the encoder's playlist has named its key, and a gap has no key of its own.
void fill_in_key_tags(std::vector<listed_segment>& segments) {
  std::map<std::string_view, const listed_segment*> later;  // by init
  for (listed_segment& each : segments | std::views::reverse) {
    if (!each.key_tags.empty()) {
      later[each.init_hash] = &each;
    } else if (const auto found = later.find(each.init_hash); found != later.end()) {
      each.key_tags = found->second->key_tags;
    }
  }
}

std::optional<coming_key> key_after(const feed::match& match) {
  const model::seal& latest = match.open_parts() > 0 ? match.open->sealed : match.newest_seal();
  const model::key_schedule& keys = latest.keys();
  if (!keys.has_next()) {
    return std::nullopt;
  }
  return coming_key{
      &keys.next(),
      latest.time_ms() + latest.date_offset_ms() + static_cast<millis>(keys.due_ms() - keys.played_ms()),
      match.open_parts() == 0 && model::rotates_after(keys, latest.duration_ms())};
}

/// They are the same for every track of subtitles. None is listed while its cues may still change.
void turn_to_subtitles(segment_list& list) {
  if (!list.ended && !list.segments.empty() &&
      std::ranges::any_of(list.segments.back().sealed->subtitles(), &model::subtitles::provisional)) {
    list.segments.pop_back();
  }
  for (listed_segment& each : list.segments) {
    const auto start_ms = static_cast<std::uint64_t>(media_start_ms(*each.sealed));
    each = {.sealed = each.sealed,
            .number = each.number,
            .discontinuities = each.discontinuities,
            .date_ms = each.date_ms,
            .duration_ms = each.duration_ms,
            .media = {1000, start_ms, media_end_ms(*each.sealed) - start_ms}};
  }
  list.init_came_late = false;
  list.next_key.reset();
}

}  // namespace

segment_list list_segments(const feed::match& match, const listing_options& options) {
  segment_list list{.track = options.track,
                    .target_duration_s = target_duration_s(match),
                    .start_behind_ms = 3 * std::max<millis>(usual_segment_ms(match), 1000)};
  const auto track_at = [&options](segment_number number) {
    return options.stand_in ? options.stand_in(number) : options.track;
  };
  const model::seal& latest = options.latest != nullptr ? *options.latest : match.newest_seal();
  for (const auto& held : match.seals | std::views::drop(match.seals.size() - listed_count(match, options))) {
    list.segments.push_back(describe(match, held->sealed, track_at(held->sealed.number()), latest));
  }
  list.init_came_late =
      match.newest_init && (list.segments.empty() || list.segments.front().init_hash.empty());
  // A node can hear of the end before it holds the last segments.
  list.ended =
      match.info.ended_ms() != 0 && (match.seals.empty() || match.next() >= match.info.segment_count());
  list.offers_keys = model::makes_own_keys(match.info.choices());
  list.next_key = list.ended ? std::nullopt : key_after(match);
  if (is_low_latency(match)) {
    list.part_target_ms = part_target_ms(match);
  }
  if (list.part_target_ms && !list.ended) {
    if (match.open_parts() > 0) {
      list.segments.push_back(describe(match, match.open->sealed, track_at(match.next()), latest));
    }
    list.edge = edge_of(match, options.track, track_at(match.next()));
  }
  fill_in_key_tags(list.segments);
  return list;
}

segment_list derived_list(segment_list list, list_content content) {
  list.content = content;
  if (content.is_media()) {
    return list;
  }
  std::erase_if(list.segments, [](const listed_segment& each) { return each.open; });
  std::ranges::for_each(list.segments, [](listed_segment& each) { each.parts.clear(); });
  list.edge.reset();
  if (content.of == list_content::type::subtitles) {
    turn_to_subtitles(list);
  }
  return list;
}

bool lists_part(const feed::match& match, std::uint64_t number, std::uint64_t index) {
  if (number >= match.next()) {
    return number == match.next() && std::cmp_less(index, match.open_parts());
  }
  return number + 1 < match.next() || !is_low_latency(match) || match.open_parts() > 0 ||
         std::cmp_less(index, match.newest_seal().parts_size());
}

}  // namespace touchline::manifest
