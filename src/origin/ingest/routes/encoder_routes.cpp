#include "origin/ingest/routes/encoder_routes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "admin/numbers.h"
#include "media/language.h"
#include "media/subtitles/files.h"
#include "origin/encoder/staging.h"
#include "origin/ingest/requests/requests.h"
#include "origin/ingest/uploads/encoder_requests.h"
#include "overlay/input/event_time.h"
#include "util/json.h"

namespace touchline::origin {
namespace {

using media::container;

constexpr std::uint64_t max_delay_ms = 600'000;
constexpr std::uint64_t max_target_duration_s = 60;
constexpr std::size_t max_phrase_bytes = 64;

bool is_under_hls(const admin::path_parts& path) {
  return path.size() >= 5 && path[0] == "v1" && path[1] == "matches" && path[3] == "hls";
}

publish_result not_fmp4(std::string_view what) {
  return {422,
          fmt::format("This is {}, and segments must be fMP4. Give ffmpeg -hls_segment_type fmp4.", what)};
}

publish_result encrypted() {
  return {422,
          "This video is encrypted in a way that viewers could not undo. Use the cbcs scheme, with "
          "METHOD=SAMPLE-AES and an absolute URI in any key tag. Or send it clear, to a match with "
          "\"protection\"."};
}

/// Only such text can reach a log, a terminal and a page as it is.
bool is_plain_phrase(std::string_view text) {
  return !text.empty() && text.size() <= max_phrase_bytes && std::ranges::all_of(text, absl::ascii_isprint);
}

/// What a request says before its body.
struct file_label {
  std::string match;
  segment_label segment;
  init_label init;
  std::uint32_t planned_parts = 1;
  std::optional<publish_result> segment_refusal;  // other files may have any such headers
};

std::optional<publish_result> read_segment_headers(const http::request& request, file_label& label) {
  const std::string_view header = request.header("Touchline-Delay");
  const auto delay_ms = admin::parse_number(header);
  if (!header.empty() && (!delay_ms || *delay_ms > max_delay_ms)) {
    return publish_result{400, "Touchline-Delay is a number of milliseconds, up to 600000."};
  }
  for (const auto& [name, time_ms] : {std::pair("Touchline-Captured", &label.segment.captured_ms),
                                      std::pair("Touchline-Received", &label.segment.received_ms)}) {
    *time_ms = admin::parse_number(request.header(name));
    if (!request.header(name).empty() && time_ms->value_or(0) < overlay::min_unix_ms) {
      return publish_result{400,
                            fmt::format("{} is the time of the first frame, in Unix milliseconds.", name)};
    }
  }
  const auto parts = read_planned_parts(request);
  if (const auto* refusal = std::get_if<publish_result>(&parts)) {
    return *refusal;
  }
  const std::string left_out(request.header("Touchline-Left-Out"));
  for (const absl::string_view phrase : absl::StrSplit(left_out, ',', absl::SkipWhitespace())) {
    if (!is_plain_phrase(*label.segment.left_out.emplace(absl::StripAsciiWhitespace(phrase)).first)) {
      return publish_result{400,
                            "Touchline-Left-Out is a list of phrases, each of up to 64 ASCII characters."};
    }
  }
  const std::string_view target = request.header("Touchline-Target-Duration");
  const std::uint64_t target_s = admin::parse_number(target).value_or(0);
  if (!target.empty() && (target_s == 0 || target_s > max_target_duration_s)) {
    return publish_result{400, "Touchline-Target-Duration is a whole number of seconds, from 1 to 60."};
  }
  label.segment.target_duration_s = static_cast<std::uint32_t>(target_s);
  const std::string_view playlists = request.header("Touchline-Playlists");
  if (!playlists.empty() && playlists != "whole") {
    return publish_result{400, "Touchline-Playlists is `whole`, or is left out."};
  }
  const std::string_view age = request.header("Touchline-Age");
  const auto age_ms = admin::parse_number(age);
  if (!age.empty() && !age_ms) {
    return publish_result{400, "Touchline-Age is a number of milliseconds."};
  }
  label.segment.age_ms = static_cast<millis>(std::min(age_ms.value_or(0), max_delay_ms));
  label.segment.whole_playlists = !playlists.empty();
  label.segment.source_frame = request.header("Touchline-Source-Frame");
  label.segment.init_name = request.header("Touchline-Init");
  label.segment.delay_ms = delay_ms;
  label.segment.delay_unknown = request.header("Touchline-Delay-Unknown") == "1";
  label.segment.in_order = request.header("Touchline-In-Order") == "1";
  label.planned_parts = std::get<std::uint32_t>(parts);
  return std::nullopt;
}

std::variant<file_label, publish_result> read_label(const http::request& request,
                                                    const admin::path_parts& path) {
  const std::string file(request.path.substr(static_cast<std::size_t>(path[4].data() - request.path.data())));
  if (file.size() > encoder::max_path_bytes) {
    return publish_result{
        400, fmt::format("A file's path under hls/ has up to {} bytes.", encoder::max_path_bytes)};
  }
  const std::string_view tracks = request.header("Touchline-Tracks");
  if (!tracks.empty() && tracks != "separate") {
    return publish_result{400, "Touchline-Tracks is `separate`, or is left out."};
  }
  file_label label{.match = std::string(path[2]), .segment = {file}, .init = {file, !tracks.empty()}};
  const std::string languages(request.header("Touchline-Languages"));
  for (const absl::string_view name : absl::StrSplit(languages, ',')) {
    label.init.languages.push_back(media::canonical_language(std::string(absl::StripAsciiWhitespace(name))));
  }
  if (const std::string_view stated = request.header("Touchline-Subtitles"); !stated.empty()) {
    label.segment.subtitles = media::read_subtitle_attributes(stated);
    if (!media::are_media_attributes(stated)) {
      return publish_result{
          400,
          R"(Touchline-Subtitles has the attributes of EXT-X-MEDIA, in capitals, such as LANGUAGE="en".)"};
    }
  }
  label.segment_refusal = read_segment_headers(request, label);
  return label;
}

parsed_request read_file(const publish_queue& at, const file_label& label, std::string_view body,
                         const arrived_parts& arrived) {
  const container kind = media::identify(body);
  if (kind == container::fmp4_init) {
    const std::optional<media::init_info> init = media::read_init(body);
    return init && init->kind == model::subtitle_track
               ? upload_subtitle_init(at, label.match, label.init.path, *init)
               : upload_init(at, label.match, label.init, std::string(body));
  }
  if (media::is_subtitle_file(body)) {
    return upload_subtitles(at, label.match, label.segment, std::string(body));
  }
  if (kind == container::fmp4_segment) {
    return label.segment_refusal ? parsed_request(*label.segment_refusal)
                                 : upload_segment(at, label.match, label.segment, std::string(body), arrived);
  }
  if (kind == container::hls_playlist) {
    media::hls_playlist playlist = media::read_playlist(body);
    return playlist.has_unusable_key
               ? parsed_request(encrypted())
               : upload_playlist(at, label.match, label.segment.path, std::move(playlist));
  }
  if (auto manifest = kind == container::unknown ? media::read_manifest(body) : std::nullopt) {
    return upload_manifest(at, label.match, label.segment.path, std::move(*manifest));
  }
  return refuse_container(kind).value_or(
      not_fmp4(body.empty() ? "an empty file" : "an unknown format, or is encrypted"));
}

/// Whatever is wrong with a part is wrong with the whole file, and is refused then.
parsed_request read_part(const publish_queue& at, const file_label& label, const arrived_parts& arrived) {
  if (media::identify(*arrived.parts.back().bytes) != container::fmp4_segment) {
    return publish_result{};
  }
  return upload_part(at, label.match, label.segment, arrived);
}

}  // namespace

bool is_encoder_request(const http::request& request, const admin::path_parts& path) {
  constexpr std::array extensions{".m3u8", ".mpd", ".m4s", ".mp4", ".ts"};
  const auto has_extension = [&request](const char* extension) { return request.path.ends_with(extension); };
  return is_under_hls(path) ||
         (request.verb != http::method::get && std::ranges::any_of(extensions, has_extension));
}

parsed_request read_encoder_request(const publish_queue& at, const http::request& request,
                                    const admin::path_parts& path) {
  if (!is_under_hls(path) || request.verb == http::method::get) {
    return publish_result{
        404, "An encoder uploads with PUT, to /v1/matches/{match}/hls/live.m3u8. Viewers watch at an edge."};
  }
  if (request.verb == http::method::del) {
    return look_up_match(at, std::string(path[2]), freshness::current);
  }
  const auto read = read_label(request, path);
  const auto* label = std::get_if<file_label>(&read);
  return label != nullptr ? read_file(at, *label, request.body, {label->planned_parts})
                          : std::get<publish_result>(read);
}

std::shared_ptr<http::body_sink> stream_encoder_file(publish_queue& at, const http::request& request,
                                                     const admin::path_parts& path,
                                                     const request_source& source,
                                                     operation::callback respond) {
  if (!is_under_hls(path) || request.verb == http::method::get || request.verb == http::method::del) {
    return nullptr;
  }
  const auto read = read_label(request, path);
  const auto* label = std::get_if<file_label>(&read);
  if (label == nullptr || label->planned_parts == 1) {
    return nullptr;
  }
  return make_part_sink(
      at, label->planned_parts,
      {std::bind_front(read_part, std::cref(at), *label), std::bind_front(read_file, std::cref(at), *label)},
      source, std::move(respond));
}

parsed_request read_delay_request(const publish_queue& at, const http::request& request,
                                  const admin::path_parts& path) {
  const util::json body = util::parse_json(request.body).value_or(nullptr);
  if (body.size() != 1 || !body.contains("delay_ms") || !body["delay_ms"].is_number_unsigned() ||
      body["delay_ms"].get<std::uint64_t>() > max_delay_ms) {
    return publish_result{
        400, R"(Send {"delay_ms": N}: the time from the camera to an origin, from 0 to 600000.)"};
  }
  return correct_delay(at, std::string(path[2]), body["delay_ms"].get<millis>());
}

std::optional<publish_result> refuse_container(container kind) {
  switch (kind) {
    case container::fmp4_with_absolute_offsets:
      return publish_result{
          422,
          "This segment has a base_data_offset, which points into a whole file, so players could not "
          "find its samples. Give ffmpeg -movflags +default_base_moof, or use its HLS muxer."};
    case container::encrypted_mp4:
      return encrypted();
    case container::truncated_mp4:
      return publish_result{422, "This fMP4 file is cut short. Check the encoder, and the path from it."};
    case container::whole_mp4:
      return publish_result{
          422,
          "This is a whole MP4 file. Send the initialisation segment and each media segment as files of "
          "their own: give ffmpeg -f hls -hls_segment_type fmp4, without single_file."};
    case container::mpeg_ts:
      return not_fmp4("MPEG-TS");
    case container::matroska:
      return not_fmp4("WebM or Matroska");
    case container::webvtt:
      return publish_result{422, "This is WebVTT, and not video. Upload subtitles under hls/."};
    case container::gzip:
      return publish_result{422, "This is gzip. Send it uncompressed, or with Content-Encoding: gzip."};
    default:
      return std::nullopt;
  }
}

}  // namespace touchline::origin
