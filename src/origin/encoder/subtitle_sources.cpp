#include "origin/encoder/subtitle_sources.h"

#include <fmt/format.h>

#include "media/subtitles/files.h"
#include "media/unsupported.h"
#include "origin/encoder/identity.h"
#include "origin/encoder/listings.h"
#include "util/bytes.h"

namespace touchline::origin::encoder {
namespace {

constexpr int max_sources = 3 * media::max_subtitle_tracks;
constexpr int remembered_files = 3;

/// How many files after the source's latest that one is, by its name, or 0. A track's number can rise as a
/// segment's does, so the last two must agree, unless one manifest has named all the tracks.
int steps_after_latest(const subtitle_source& source, const std::string& path) {
  const auto& latest = source.latest_files();
  const bool is_of_manifest = source.path().find('#') != std::string::npos;
  for (int step = 1; step <= remembered_files && !latest.empty(); ++step) {
    if (counts_on(*latest.rbegin(), path, step) &&
        (latest.size() > 1 ? counts_on(latest[latest.size() - 2], path, step + 1)
                           : is_of_manifest && step == 1)) {
      return step;
    }
  }
  return 0;
}

bool has_had(const subtitle_source& source, const std::string& path) {
  return path == source.first_file() || std::ranges::count(source.latest_files(), path) > 0;
}

/// ffmpeg sends its playlists of subtitles without the publisher's token, but names their files after them.
bool is_named_after(std::string_view playlist, std::string_view path) {
  const std::string_view stem = playlist.substr(0, playlist.rfind('_'));
  return playlist.ends_with("_vtt.m3u8") && path.starts_with(stem) &&
         path.substr(std::min(path.find_first_not_of("0123456789", stem.size()), path.size())) == ".vtt";
}

/// Null unless exactly one could have it.
subtitle_source* source_by_name(subtitle_state& all, const std::string& path) {
  auto& sources = *all.mutable_sources();
  if (subtitle_source* known =
          find_in(sources, [&](const subtitle_source& each) { return has_had(each, path); })) {
    return known;
  }
  const auto expects_it = [&path](const subtitle_source& each) {
    return steps_after_latest(each, path) != 0 || is_named_after(each.path(), path);
  };
  return std::ranges::count_if(sources, expects_it) == 1 ? find_in(sources, expects_it) : nullptr;
}

subtitle_source& source_at(encoder_state& state, std::string_view path, millis now_ms,
                           bool in_order = false) {
  auto& sources = *state.mutable_subtitles()->mutable_sources();
  if (subtitle_source* known =
          find_in(sources, [path](const subtitle_source& each) { return each.path() == path; })) {
    return *known;
  }
  keep_best(sources, max_sources - 1, [&state](const subtitle_source& each) {
    return std::pair(is_live(state, each), each.heard_ms());
  });
  subtitle_source& source = *sources.Add();
  source.set_path(std::string(path));
  source.set_heard_ms(now_ms);
  source.set_in_order(in_order);
  return source;
}

const subtitle_init* init_at(const encoder_state& state, const std::string& path) {
  return find_in(state.subtitles().inits(),
                 [&path](const subtitle_init& each) { return each.path() == path; });
}

const encoder_playlist* master_entry(const encoder_state& state, std::string_view path) {
  return find_in(state.playlists(), [path](const encoder_playlist& each) {
    return each.path() == path && each.details().kind() == model::subtitle_track;
  });
}

/// False if its init has not come.
bool take_cues(encoder_state& state, subtitle_source& source, const subtitle_file& file) {
  const subtitle_init* known = init_at(state, source.init_path());
  const subtitle_init& init = known != nullptr ? *known : subtitle_init::default_instance();
  media::cue_list list;
  try {
    list = media::read_subtitle_file(
        file.content(),
        {.timescale = init.timescale(), .default_sample_duration = init.default_sample_duration()});
  } catch (const media::unsupported&) {
    return false;
  }
  add_left_out(state, list.left_out);
  // A backup's are never taken, and only its latest could be.
  erase_from(*source.mutable_waiting(), [&, live = is_live(state, source)](const model::cue& each) {
    return !live && !list.cues.empty() &&
           std::abs(list.cues.front().start_ms() - each.end_ms()) > max_stall_ms;
  });
  source.mutable_waiting()->Add(list.cues.begin(), list.cues.end());
  source.set_heard_ms(std::max(source.heard_ms(), file.arrived_ms()));
  if (file.path() == source.first_file()) {
    source.clear_latest_files();  // its encoder may have started again
    source.add_latest_files(file.path());
  } else if (const int step = steps_after_latest(source, file.path())) {
    keep_last(*source.mutable_latest_files(), step == 1 ? remembered_files - 1 : 0);
    source.add_latest_files(file.path());
  }
  return true;
}

/// Of the files that wait, those that `source_of` can place.
template <class Find>
void take_files(encoder_state& state, const Find& source_of) {
  erase_from(*state.mutable_subtitles()->mutable_files(), [&](const subtitle_file& file) {
    subtitle_source* source = source_of(file.path());
    return source != nullptr && take_cues(state, *source, file);
  });
}

void take_named_files(encoder_state& state) {
  take_files(state,
             [&state](const std::string& path) { return source_by_name(*state.mutable_subtitles(), path); });
}

}  // namespace

void add_subtitle_init(encoder_state& state, const std::string& path, const media::init_info& init) {
  auto& inits = *state.mutable_subtitles()->mutable_inits();
  erase_from(inits, [&path](const subtitle_init& each) { return each.path() == path; });
  subtitle_init& added = *inits.Add();
  added.set_path(path);
  added.set_timescale(init.timescale);
  added.set_default_sample_duration(init.default_sample_duration);
  added.set_language(init.language);
  keep_last(inits, max_sources);
  take_named_files(state);
}

void add_subtitle_file(encoder_state& state, subtitle_file file, const subtitle_label& label) {
  if (label.stated) {
    subtitle_source& source = source_at(
        state,
        fmt::format("{}#{:x}", folder_of(file.path()), util::stable_hash(label.stated->SerializeAsString())),
        file.arrived_ms(), label.in_order);
    *source.mutable_stated() = *label.stated;
    source.set_init_path(label.init_path);
    source.set_first_file(source.path());
    file.set_path(source.path());  // so its own name does not matter
  }
  auto& files = *state.mutable_subtitles()->mutable_files();
  const int before = files.size();
  erase_from(files, [&file](const subtitle_file& each) {
    return file.arrived_ms() - each.arrived_ms() > max_burst_ms;
  });
  if (files.size() < before) {
    add_left_out(state, {"subtitles that have no playlist or no init"});
  }
  files.Add(std::move(file));
  take_named_files(state);
}

void add_subtitle_track(encoder_state& state, std::string_view path, millis arrived_ms) {
  source_at(state, path, arrived_ms);
  take_named_files(state);
}

bool lists_subtitles(const encoder_state& state, std::string_view path, const std::string& init_path,
                     const std::vector<std::string>& files) {
  return master_entry(state, path) != nullptr || init_at(state, init_path) != nullptr ||
         std::ranges::any_of(state.subtitles().sources(),
                             [&](const subtitle_source& each) {
                               return each.path() == path && each.init_path() == init_path;
                             }) ||
         std::ranges::find_first_of(files, state.subtitles().files(), {}, {}, &subtitle_file::path) !=
             files.end();
}

bool add_subtitle_playlist(encoder_state& state, std::string_view path, const std::string& init_path,
                           const std::vector<std::string>& files, millis arrived_ms) {
  const std::string before = state.subtitles().SerializeAsString();
  subtitle_source& source = source_at(state, path, arrived_ms);
  source.set_init_path(init_path);
  take_files(state, [&](const std::string& each) {
    return std::ranges::count(files, each) > 0 ? &source : nullptr;
  });
  if (source_by_name(*state.mutable_subtitles(), files.back()) != &source) {
    // A name can come again for another track: ffmpeg's stream_110 is segment 0 of track 11, and 10 of
    // track 1.
    for (subtitle_source& other : *state.mutable_subtitles()->mutable_sources()) {
      other.set_first_file(other.first_file() == files.back() ? "" : other.first_file());
    }
    source.mutable_latest_files()->Assign(files.begin(), files.end());
    keep_last(*source.mutable_latest_files(), remembered_files);
    source.set_first_file(files.size() == 1 ? files.front() : source.first_file());
  }
  take_named_files(state);
  return state.subtitles().SerializeAsString() != before;
}

bool is_live(const encoder_state& state, const subtitle_source& source) {
  const encoder_run* run = find_run(state, state.sealed_run());
  if (run == nullptr) {
    return true;
  }
  const encoder_playlist* own = master_entry(state, source.path());
  const auto of_video = master_entries(state, run->init());
  return encoder_of(source.path()) == encoder_of(run->newest().path()) &&
         (own == nullptr || of_video.empty() ||
          std::ranges::count(of_video, own->master_path(), &encoder_playlist::master_path) > 0);
}

model::track describe_subtitles(const encoder_state& state, const subtitle_source& source) {
  model::track track = source.stated();
  if (const encoder_playlist* entry = master_entry(state, source.path())) {
    track = entry->details();
    track.set_language(entry->language());
  }
  if (const subtitle_init* init = init_at(state, source.init_path());
      init != nullptr && track.language().empty()) {
    track.set_language(init->language());
  }
  track.set_kind(model::subtitle_track);
  return track;
}

}  // namespace touchline::origin::encoder
