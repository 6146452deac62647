#include "origin/encoder/listings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <filesystem>

#include "ads/cues.h"
#include "origin/encoder/ladder.h"
#include "origin/encoder/subtitle_sources.h"
#include "util/bytes.h"

namespace touchline::origin::encoder {
namespace {

constexpr int max_listings = 6 * max_tracks;
constexpr int max_left_out = 16;
constexpr int max_playlists = 4 * max_tracks;
/// A playlist's init is noted from its first segments only, unless a later one is in doubt.
constexpr std::size_t max_listed_segments = 2;
constexpr std::size_t max_examined_segments = 8;

/// The path under hls/ of a file that a playlist names.
std::string resolve(std::string_view playlist_path, std::string_view uri) {
  constexpr std::string_view root = "/hls/";
  uri = uri.substr(0, uri.find('?'));
  std::string_view folder = folder_of(playlist_path);
  if (uri.starts_with('/') || uri.find("://") != std::string_view::npos) {
    const std::size_t at = uri.find(root);
    folder = at == std::string_view::npos ? folder : "";
    uri.remove_prefix(at == std::string_view::npos ? folder_of(uri).size() : at + root.size());
  }
  return std::filesystem::path(std::string(folder).append(uri.substr(0, max_path_bytes))).lexically_normal();
}

/// Calls `edit` on the record of this playlist. True if that changed it.
template <class Edit>
bool edit_playlist(encoder_state& state, std::string_view path, millis now_ms, const Edit& edit) {
  encoder_playlist* playlist = find_in(*state.mutable_playlists(),
                                       [path](const encoder_playlist& each) { return each.path() == path; });
  if (playlist == nullptr) {
    keep_best(*state.mutable_playlists(), max_playlists - 1, [&](const encoder_playlist& each) {
      const auto is_its_source = [&](const subtitle_source& source) {
        return source.path() == each.path() && is_live(state, source);
      };
      return is_in_use(state, each.init_path(), now_ms) ||
             std::ranges::any_of(state.subtitles().sources(), is_its_source);
    });
    playlist = state.add_playlists();
  }
  const std::string before = playlist->SerializeAsString();
  playlist->set_path(std::string(path));
  edit(*playlist);
  return playlist->SerializeAsString() != before;
}

bool add_rendition(encoder_state& state, std::string_view master_path, std::string_view path,
                   std::size_t position, const media::track_listing& listed, millis now_ms) {
  return edit_playlist(state, path, now_ms, [&](encoder_playlist& playlist) {
    playlist.set_master_path(std::string(master_path));
    playlist.set_position(static_cast<std::uint32_t>(position));
    playlist.set_language(listed.track.language());
    *playlist.mutable_details() = listed.track;
    playlist.mutable_details()->clear_language();
    playlist.set_rates_include_sound(listed.rates_include_sound);
    playlist.set_left_out_as(listed.left_out_as);
  });
}

bool add_listing(encoder_state& state, const std::string& segment_path, const std::string& init_path) {
  init_listing* listing = find_in(*state.mutable_listings(), [&](const init_listing& each) {
    return each.segment_path() == segment_path;
  });
  if (listing == nullptr) {
    listing = state.add_listings();
    listing->set_segment_path(segment_path);
  } else if (listing->init_path() == init_path) {
    return false;
  }
  listing->set_init_path(init_path);
  keep_last(*state.mutable_listings(), max_listings);
  return true;
}

/// `paths` are a playlist's last segments. The very last may not have been staged yet.
bool is_in_doubt(const encoder_state& state, const std::vector<std::string>& paths, std::size_t index,
                 const std::string& init_path) {
  const auto is_its_run = [&init_path](const encoder_run& run) { return run.init().path() == init_path; };
  const auto expects_it_too = [&](const encoder_run& run) {
    return !is_its_run(run) && counts_on(run.newest().path(), paths[index], 1);
  };
  const bool unforeseen =
      index > 0 && index + 1 == paths.size() &&
      (!counts_on(paths[index - 1], paths[index], 1) || std::ranges::none_of(state.runs(), is_its_run) ||
       std::ranges::any_of(state.runs(), expects_it_too));
  return unforeseen || std::ranges::any_of(state.staged(), [&](const staged_segment& segment) {
           const encoder_run* run = find_run(state, segment.run());
           return segment.path() == paths[index] &&
                  (run == nullptr || (!run->has_sealed() && run->spans_size() == 1));
         });
}

/// A name can come again for another track: ffmpeg's stream_110 is segment 0 of track 11, and 10 of track 1.
bool forget_listings_before(encoder_state& state, const std::vector<std::string>& paths,
                            const std::string& init_path) {
  const int before = state.listings_size();
  const bool under_way = std::ranges::any_of(state.runs(), [&](const encoder_run& run) {
    return run.init().path() == init_path && run.spans_size() > 1;
  });
  erase_from(*state.mutable_listings(), [&](const init_listing& each) {
    return under_way && each.init_path() == init_path &&
           std::ranges::count(paths, each.segment_path()) == 0 &&
           std::ranges::none_of(state.staged(), [&each](const staged_segment& segment) {
             return segment.run() == 0 && segment.path() == each.segment_path();
           });
  });
  return state.listings_size() != before;
}

void add_ending(encoder_state& state, const std::string& segment_path, millis arrived_ms) {
  erase_from(*state.mutable_endings(),
             [&](const playlist_ending& each) { return each.segment_path() == segment_path; });
  playlist_ending& ending = *state.add_endings();
  ending.set_segment_path(segment_path);
  ending.set_arrived_ms(arrived_ms);
  keep_last(*state.mutable_endings(), max_playlists);
}

/// Only the leader's playlist counts, and is placed by the leader's newest segment. One that does not list
/// that is followed by one that does. Cues from long ago have been dealt with.
bool add_cue_tags(encoder_state& state, const std::vector<std::string>& paths, const media::hls_cues& cues) {
  const encoder_run* run = find_run(state, state.sealed_run());
  if (run == nullptr || cues.splices.empty() || cues.segment_ends_ms.size() < paths.size()) {
    return false;
  }
  const auto newest = std::ranges::find(paths, run->newest().path());
  if (newest == paths.end()) {
    return false;
  }
  const millis newest_end_ms = *(cues.segment_ends_ms.end() - (paths.end() - newest));
  const millis sealed_start_ms = newest_end_ms - (newest_span(*run).end_ms() - run->sealed().start_ms());
  std::vector<media::splice> splices;
  for (const media::splice& what : cues.splices) {
    if (media::listed_until_ms(what) > sealed_start_ms - max_stall_ms) {
      splices.emplace_back(what).set_time_ms(what.time_ms() - sealed_start_ms);
    }
  }
  return ads::add_splices(*state.mutable_cues(), splices);
}

/// Whether both start with a number, of which the second is `step` more, and go on alike. Numbers are padded
/// with zeros only to one width.
bool starts_with_step(std::string_view from, std::string_view to, std::int64_t step) {
  const auto digits_of = [](std::string_view text) {
    return std::string(text.substr(0, text.find_first_not_of("0123456789")));
  };
  const std::string first = digits_of(from);
  const std::string second = digits_of(to);
  const std::string& longer = first.size() > second.size() ? first : second;
  std::int64_t from_number = 0;
  std::int64_t to_number = 0;
  return absl::SimpleAtoi(first, &from_number) && absl::SimpleAtoi(second, &to_number) &&
         to_number - from_number == step && from.substr(first.size()) == to.substr(second.size()) &&
         (first.size() == second.size() || longer.front() != '0');
}

}  // namespace

bool add_left_out(encoder_state& state, const std::set<std::string>& things) {
  const int before = state.left_out_size();
  for (const std::string& thing : things) {
    if (state.left_out_size() < max_left_out && std::ranges::count(state.left_out(), thing) == 0) {
      state.add_left_out(thing);
    }
  }
  return state.left_out_size() != before;
}

bool add_playlist(encoder_state& state, std::string_view path, const media::hls_playlist& playlist,
                  millis arrived_ms) {
  bool changed = add_left_out(state, playlist.left_out);
  for (std::size_t index = 0; index < playlist.renditions.size(); ++index) {
    const auto& [uri, listed] = playlist.renditions[index];
    changed |= add_rendition(state, path, resolve(path, uri), index, listed, arrived_ms);
    if (listed.track.kind() == model::subtitle_track) {
      add_subtitle_track(state, resolve(path, uri), arrived_ms);
    }
  }
  const auto& uris = playlist.segment_uris;
  if (uris.empty()) {
    return changed;
  }
  const std::string init_path = resolve(path, playlist.init_uri);
  std::vector<std::string> paths;
  for (const std::string& uri :
       uris | std::views::drop(uris.size() - std::min(uris.size(), max_examined_segments))) {
    paths.push_back(resolve(path, uri));
  }
  if (lists_subtitles(state, path, init_path, paths)) {
    return add_subtitle_playlist(state, path, init_path, paths, arrived_ms) || changed;
  }
  changed |= edit_playlist(state, path, arrived_ms, [&](encoder_playlist& known) {
    known.set_init_path(init_path);
    known.set_content_left_out_as(playlist.left_out_as);
    known.mutable_key_tags()->Assign(playlist.key_tags.begin(), playlist.key_tags.end());
  });
  changed |= add_cue_tags(state, paths, playlist.cues);
  const bool shared = shares_folder(state, paths.back());
  changed |= shared && forget_listings_before(state, paths, init_path);
  for (std::size_t index = 0; index < paths.size(); ++index) {
    if ((index == 0 && paths.size() <= max_listed_segments) ||
        (shared && is_in_doubt(state, paths, index, init_path))) {
      changed |= add_listing(state, paths[index], init_path);
    }
  }
  if (playlist.ended) {
    add_ending(state, paths.back(), arrived_ms);
  }
  return changed || playlist.ended;
}

bool add_manifest(encoder_state& state, std::string_view path,
                  const std::vector<media::dash_representation>& manifest, millis arrived_ms) {
  bool changed = false;
  for (std::size_t index = 0; index < manifest.size(); ++index) {
    // Shaka Packager lists each track once it has a segment, so their places change.
    const std::string part = manifest[index].listed.track.kind() == model::subtitle_track
                                 ? fmt::format("{}#id={}", path, util::to_hex(manifest[index].id))
                                 : fmt::format("{}#{}", path, index);
    changed |= add_rendition(state, path, part, index, manifest[index].listed, arrived_ms);
    changed |= add_playlist(state, part, manifest[index].files, arrived_ms);
    // A restarted encoder may list fewer tracks, and what it said of this one before is then void.
    const std::string init_path = resolve(path, manifest[index].files.init_uri);
    erase_from(*state.mutable_playlists(), [&](const encoder_playlist& each) {
      return each.master_path() == path && each.position() >= manifest.size() &&
             each.init_path() == init_path;
    });
  }
  return changed;
}

const std::string* listed_init_path(const encoder_state& state, const staged_segment& segment) {
  if (!segment.init_path().empty()) {
    return &segment.init_path();
  }
  const init_listing* listing = find_in(
      state.listings(), [&](const init_listing& each) { return each.segment_path() == segment.path(); });
  return listing == nullptr ? nullptr : &listing->init_path();
}

bool shares_folder(const encoder_state& state, std::string_view path) {
  const auto differ_here = [folder = folder_of(path)](const std::string& a, const std::string& b) {
    return a != b && !a.empty() && !b.empty() && folder_of(a) == folder && folder_of(b) == folder;
  };
  const auto came_with_another = [&](const encoder_init& init) {
    return std::ranges::any_of(state.inits(), [&](const encoder_init& other) {
      return differ_here(init.path(), other.path()) &&
             std::abs(init.arrived_ms() - other.arrived_ms()) <= track_wait_ms;
    });
  };
  const auto has_neighbour = [&](const encoder_playlist& playlist) {
    return std::ranges::any_of(state.playlists(), [&](const encoder_playlist& other) {
      return differ_here(playlist.init_path(), other.init_path());
    });
  };
  return std::ranges::any_of(state.inits(), came_with_another) ||
         std::ranges::any_of(state.playlists(), has_neighbour);
}

bool counts_on(std::string_view from, std::string_view to, std::int64_t step) {
  if (from == to) {
    return step == 0;
  }
  // A track's number may stand right before the segment's, so that one can start at any of the digits.
  auto start = static_cast<std::size_t>(std::ranges::mismatch(from, to).in1 - from.begin());
  while (!starts_with_step(from.substr(start), to.substr(start), step)) {
    if (start == 0 || !absl::ascii_isdigit(from[start - 1])) {
      return false;
    }
    --start;
  }
  return true;
}

std::vector<const encoder_playlist*> master_entries(const encoder_state& state, const encoder_init& init) {
  std::vector<const encoder_playlist*> entries;
  for (const encoder_playlist& playlist : state.playlists()) {
    if (playlist.init_path() == init.path() && !playlist.master_path().empty()) {
      entries.push_back(&playlist);
    }
  }
  std::ranges::stable_sort(entries, {}, &encoder_playlist::left_out_as);
  return entries;
}

}  // namespace touchline::origin::encoder
