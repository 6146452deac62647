#include "rehearsal/coordinator/ladder_video.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "ctl/child_process.h"
#include "media/box_writer.h"
#include "media/fmp4.h"
#include "pixels/base_encoding.h"
#include "pixels/layout.h"
#include "rehearsal/checker/feed_log.h"
#include "rehearsal/checker/picture_check.h"
#include "rehearsal/checker/spliced_video.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::rehearsal {
namespace {

namespace fs = std::filesystem;

constexpr int frames_a_second = 25;
constexpr int segment_s = segment_period_ms / 1000;
/// The shortest loop that holds a whole number of AAC frames at 48 kHz. It begins at ffmpeg's second
/// segment, since the first has the sound's priming samples.
constexpr segment_number clip_segments = 4;
constexpr segment_number listed_segments = 5;

/// The picture scrolls, so that motion vectors point past its lower edge, towards the bands.
std::vector<std::string> encoder_command(const scenario& settings, const fs::path& folder) {
  const auto& [rungs, commentaries] = settings.ladder;
  const model::catalogue choices = publishing::generate_catalogue(settings.match);
  std::string graph = fmt::format("testsrc2=s={}x{}:r={},scroll=h=0.003:v=0.01,noise=c0s=10:c0f=t,split={}",
                                  pixels::width_for_height(rungs.front().height), rungs.front().height,
                                  frames_a_second, rungs.size());
  std::string chains;
  std::string options;
  std::vector<std::string> variants;
  for (std::size_t index = 0; index < rungs.size(); ++index) {
    const pixels::base_encoding encoding = pixels::base_encoding_for(rungs[index].height);
    graph += fmt::format("[source{}]", index);
    chains += fmt::format(";[source{0}]{1}[v{0}]", index, encoding.filter);
    options += fmt::format(" -map [v{0}] -b:v:{0} {1}k -maxrate:v:{0} {1}k -bufsize:v:{0} {1}k", index,
                           rungs[index].kbit_s);
    for (const auto& [name, value] : encoding.options) {
      options += fmt::format(" -{}:v:{} {}", name, index, value);
    }
    variants.push_back(fmt::format("v:{0},name:v{0}{1}", index, commentaries > 0 ? ",agroup:sound" : ""));
  }
  for (int index = 0; index < static_cast<int>(commentaries); ++index) {
    chains += fmt::format(";sine=f={}:r=48000[a{}]", 220 * (index + 1), index);
    options += fmt::format(" -map [a{}]", index);
    variants.push_back(
        fmt::format("a:{0},name:a{0},agroup:sound,language:{1}", index, choices.languages(index)));
  }
  std::vector<std::string> command = absl::StrSplit(
      fmt::format(
          "ffmpeg -nostdin -loglevel error -filter_complex {}{}{} -g {} -c:a aac -b:a 32k -t {} -f hls "
          "-hls_time {} -hls_segment_type fmp4 -master_pl_name master.m3u8 -hls_fmp4_init_filename "
          "{}_init.mp4",
          graph, chains, options, frames_a_second * segment_s, (clip_segments + 2) * segment_s, segment_s,
          variants.size() > 1 ? "%v" : "v0"),
      ' ');
  command.insert(command.end(), {"-var_stream_map", absl::StrJoin(variants, " "), "-hls_segment_filename",
                                 folder / "%v_%d.m4s", folder / "%v.m3u8"});
  return command;
}

/// Without the index, which repeats the fragment's time.
std::string fragment_of(std::string_view segment) {
  std::string kept;
  while (const auto box = media::take_box(segment)) {
    kept += box->type == "sidx" ? "" : box->whole;
  }
  return kept;
}

}  // namespace

ladder_video::ladder_video(const scenario& settings)
    : pixels_(settings.match.pixels), rungs_(settings.ladder.rungs.size()) {
  const fs::path folder =
      fs::temp_directory_path() / ("touchline-clip-" + util::to_hex(util::random_bytes(4)));
  fs::create_directory(folder);
  const absl::Cleanup remove_folder = [&folder] { fs::remove_all(folder); };
  if (ctl::child_process({.argv = encoder_command(settings, folder), .log = folder / "log"}).wait() != 0) {
    throw std::runtime_error("ffmpeg could not encode the ladder; it needs to be built with libx264: " +
                             util::read_file(folder / "log"));
  }
  master_playlist_ = util::read_file(folder / "master.m3u8");
  for (std::size_t index = 0; index < rungs_; ++index) {
    read_track(folder, fmt::format("v{}", index));
  }
  for (std::uint32_t index = 0; index < settings.ladder.commentaries; ++index) {
    read_track(folder, fmt::format("a{}", index));
  }
}

void ladder_video::read_track(const fs::path& folder, std::string name) {
  track read{.name = std::move(name)};
  read.init = util::read_file(folder / (read.name + "_init.mp4"));
  const media::init_info info = media::read_init(read.init).value();
  read.timescale = info.timescale;
  for (segment_number number = 1; number <= clip_segments; ++number) {
    read.clip.push_back(fragment_of(util::read_file(folder / fmt::format("{}_{}.m4s", read.name, number))));
    read.pictures.push_back(pixels_ && info.video ? digest_of_base_pictures(read.init, read.clip.back()) : 0);
  }
  tracks_.push_back(std::move(read));
}

std::string ladder_video::track::segment(segment_number number) const {
  constexpr std::size_t version_bytes = 4;
  std::string bytes = clip[number % clip_segments];
  const std::string_view sequence = media::find_box(bytes, {"moof", "mfhd"}).substr(version_bytes);
  const std::string_view time = media::find_box(bytes, {"moof", "traf", "tfdt"}).substr(version_bytes);
  const std::uint64_t looped_s = std::uint64_t{number - (number % clip_segments)} * segment_s;
  media::set_number(bytes, sequence.data() - bytes.data(), number + 1, sequence.size());
  media::set_number(bytes, time.data() - bytes.data(),
                    media::field_reader(time).number(time.size()) + (looped_s * timescale), time.size());
  return bytes;
}

std::string ladder_video::track::playlist(segment_number newest) const {
  const segment_number first = newest - std::min(newest, listed_segments - 1);
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:{}\n#EXT-X-MEDIA-SEQUENCE:{}\n"
      "#EXT-X-MAP:URI=\"{}_init.mp4\"\n",
      segment_s, first, name);
  for (segment_number number = first; number <= newest; ++number) {
    text += fmt::format("#EXTINF:{},\n{}_{}.m4s\n", segment_s, name, number);
  }
  return text;
}

std::optional<publishing::base_segment> ladder_video::segment(segment_number number) {
  publishing::base_segment made;
  for (const track& each : tracks_) {
    if (number == 0) {
      made.files.push_back({each.name + "_init.mp4", each.init});
    }
    made.files.push_back({fmt::format("{}_{}.m4s", each.name, number), each.segment(number), true});
    made.files.push_back({each.name + ".m3u8", each.playlist(number)});
  }
  if (number == 0) {
    made.files.push_back({"master.m3u8", master_playlist_});
  }
  return made;
}

void ladder_video::describe(wire::segment& published) const {
  for (std::size_t index = 0; index < tracks_.size(); ++index) {
    const std::string bytes = tracks_[index].segment(published.number());
    wire::track& described = index < rungs_ ? *published.add_renditions() : *published.add_commentaries();
    described.set_digest(pixels_ && index < rungs_ ? read_spliced(bytes).value().base_digest
                                                   : digest_of(bytes));
    described.set_pictures(tracks_[index].pictures[published.number() % clip_segments]);
  }
}

}  // namespace touchline::rehearsal
