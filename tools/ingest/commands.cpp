#include "ingest/commands.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "pixels/base_encoding.h"

namespace touchline::ingest {
namespace {

using words = std::vector<std::string>;

constexpr std::array live_schemes{"srt", "rist", "rtmp", "rtmps", "rtp", "rtsp", "rtsps", "udp", "tcp"};
constexpr int max_standard_definition_height = 576;
constexpr const char* quiet_ffmpeg = "ffmpeg -nostdin -loglevel error";
/// A stream that starts late or falls silent must not stop the others.
constexpr const char* loose_interleaving = "-max_muxing_queue_size 2048 -max_interleave_delta 1000000";
/// x264 would otherwise hold back about a dozen frames.
constexpr const char* no_lookahead = ":rc-lookahead=0:sync-lookahead=0:mbtree=0";
/// AAC's first frame precedes the sound. Making room for it spares the edit list that would shift every part
/// from its place in the playlist, where hls.js then waits for sound that it already has.
constexpr const char* no_edit_list = ",atrim=start_sample=1024";

void append(words& command, std::string_view spaced) {
  const words more = absl::StrSplit(std::string(spaced), ' ');
  command.insert(command.end(), more.begin(), more.end());
}

/// Empty for a file.
std::string scheme_of(const std::string& url) {
  const std::size_t end = url.find("://");
  return end == std::string::npos ? "" : url.substr(0, end);
}

pixels::base_encoding ordinary_encoding(const source_info& source, int height) {
  const double scale =
      std::min(static_cast<double>(height) / source.height, (height * 16.0 / 9) / source.width);
  const auto even = [](double length, double limit) {
    return std::max(std::min(std::lround(length / 2), std::lround(std::floor(limit / 2))), 1L) * 2;
  };
  return {.filter = fmt::format("scale={}:{}:out_color_matrix=bt709:out_range=tv,setsar=1",
                                even(source.width * scale, source.width),
                                even(source.height * scale, source.height)),
          // Each thread and each B-frame would delay the picture by a frame. Headers are repeated for the
          // reason in base_encoding.cpp.
          .options = {{"c", "libx264"},
                      {"preset", "veryfast"},
                      {"x264-params",
                       fmt::format("threads={}:bframes=0:scenecut=0:repeat-headers=1", height > 720 ? 4 : 2)},
                      {"colorspace", "bt709"},
                      {"color_primaries", "bt709"},
                      {"color_trc", "bt709"},
                      {"color_range", "tv"}}};
}

/// What each track adds to the encoder's command.
struct outputs {
  words filters;
  words options;
  words variants;
};

void add_video(const ladder& plan, outputs& out) {
  // Missing frames are filled in, so that a segment's place on the timeline follows from its index.
  // NUT carries no colour matrix, so the size decides, as it does in players.
  const bool standard_definition = plan.source.height <= max_standard_definition_height;
  std::string common = fmt::format(
      "[0:v]fps={}/{}:start_time=0,{}setparams=range=tv:colorspace=bt709,split={}", plan.rate.frames,
      plan.rate.seconds, standard_definition ? "colormatrix=bt601:bt709," : "", plan.rungs.size());
  for (std::size_t index = 0; index < plan.rungs.size(); ++index) {
    const rung& each = plan.rungs[index];
    const pixels::base_encoding encoding =
        plan.pixels ? pixels::base_encoding_for(each.height) : ordinary_encoding(plan.source, each.height);
    common += fmt::format("[source{}]", index);
    out.filters.push_back(fmt::format("[source{0}]{1}[v{0}]", index, encoding.filter));
    append(out.options,
           fmt::format("-map [v{0}] -b:v:{0} {1}k -maxrate:v:{0} {1}k -bufsize:v:{0} {1}k -g:v:{0} {2}",
                       index, each.kbit_s, plan.segment_frames));
    for (const auto& [name, value] : encoding.options) {
      const bool prompt = plan.in_parts() && name == "x264-params";
      out.options.insert(out.options.end(),
                         {fmt::format("-{}:v:{}", name, index), prompt ? value + no_lookahead : value});
    }
    out.variants.push_back(
        fmt::format("v:{0},name:v{0}{1}", index, plan.languages.empty() ? "" : ",agroup:commentary"));
  }
  out.filters.insert(out.filters.begin(), common);
}

void add_audio(const ladder& plan, outputs& out) {
  for (std::size_t index = 0; index < plan.languages.size(); ++index) {
    const std::string& language = plan.languages[index];
    out.filters.push_back(fmt::format("[0:a:{0}]aresample=async=1:first_pts=0{1}[a{0}]", index,
                                      plan.in_parts() ? no_edit_list : ""));
    append(out.options, fmt::format("-map [a{0}] -c:a:{0} aac -b:a:{0} {1}k -aac_coder:a:{0} fast", index,
                                    commentary_kbit_s));
    out.variants.push_back(fmt::format("a:{0},name:a{0},agroup:commentary{1}{2}", index,
                                       language.empty() ? "" : ",language:" + language,
                                       index == 0 ? ",default:yes" : ""));
  }
}

}  // namespace

bool input_options::is_live() const {
  return listen || std::ranges::count(live_schemes, scheme_of(url)) > 0;
}

std::string input_options::shown() const {
  const std::string scheme = scheme_of(url);
  if (scheme.empty()) {
    return url;
  }
  std::string authority = url.substr(scheme.size() + 3);
  authority = authority.substr(0, authority.find_first_of("/?"));
  return scheme + "://" + authority.substr(authority.rfind('@') + 1);
}

words decoder_command(const input_options& input, bool in_parts) {
  words command;
  append(command, quiet_ffmpeg);
  append(command, input.is_live() ? fmt::format("-analyzeduration {}", max_probe_ms * 1000) : "-re");
  if (in_parts) {
    append(command, "-threads 3");  // each after the first holds back a frame, and the default is up to 16
  }
  if (input.listen) {
    append(command, scheme_of(input.url) == "srt" ? "-mode listener" : "-listen 1");
  }
  for (const std::string& option : input.ffmpeg) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(option, absl::MaxSplits('=', 1));
    command.insert(command.end(), {"-" + fields.first, fields.second});
  }
  // ffmpeg would take what comes before a colon in a file's name for a protocol.
  std::error_code not_a_file;
  command.insert(command.end(),
                 {"-i", std::filesystem::exists(input.url, not_a_file) ? "file:" + input.url : input.url});
  append(command, "-map 0:V:0 -c copy -flush_packets 1 -f framecrc pipe:3");
  // An odd last line or column goes: 4:2:0 has no place for it, and colormatrix would write past the frame.
  append(command,
         "-map 0:V:0 -map 0:a? -map_chapters -1 -vf bwdif=mode=send_frame:deint=interlaced,"
         "crop=2*trunc(iw/2):2*trunc(ih/2),scale=out_range=tv,format=yuv420p "
         "-vsync vfr -c:v rawvideo -c:a pcm_s16le -ac 2 -ar 48000");
  append(command, loose_interleaving);
  append(command, "-f nut pipe:1");
  return command;
}

words encoder_command(const ladder& plan, const std::filesystem::path& folder) {
  outputs out;
  add_video(plan, out);
  add_audio(plan, out);
  words command;
  append(command, quiet_ffmpeg);
  append(command, "-probesize 32 -copyts -f nut -i pipe:0");
  command.insert(command.end(), {"-filter_complex", absl::StrJoin(out.filters, ";")});
  command.insert(command.end(), out.options.begin(), out.options.end());
  append(command, loose_interleaving);
  if (plan.in_parts()) {
    // A microsecond short, so that rounding never adds a frame.
    append(command,
           fmt::format("-f mp4 -movflags frag_keyframe+empty_moov+delay_moov+default_base_moof+skip_trailer "
                       "-use_editlist 0 -frag_duration {} -flush_packets 1 pipe:1",
                       (plan.part_frames * plan.rate.seconds * 1'000'000 / plan.rate.frames) - 1));
    return command;
  }
  append(command, fmt::format("-f hls -hls_time {}us -hls_segment_type fmp4 -master_pl_name master.m3u8",
                              plan.start_us(1)));
  // ffmpeg fills in %v there only if there are several tracks.
  append(command, out.variants.size() > 1 ? "-hls_fmp4_init_filename %v_init.mp4"
                                          : "-hls_fmp4_init_filename v0_init.mp4");
  command.insert(command.end(), {"-var_stream_map", absl::StrJoin(out.variants, " "), "-hls_segment_filename",
                                 folder / "%v_%d.m4s", folder / "%v.m3u8"});
  return command;
}

bool is_top_rung(std::string_view file_name) {
  return file_name.starts_with("v0_");
}

std::optional<std::int64_t> segment_index(std::string_view file_name) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(file_name), absl::ByAnyChar("_."));
  std::int64_t index = 0;
  return parts.size() == 3 && absl::SimpleAtoi(parts[1], &index) ? std::optional(index) : std::nullopt;
}

}  // namespace touchline::ingest
