#include "rehearsal/coordinator/ladder_video.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "ctl/child_process.h"
#include "media/box_writer.h"
#include "media/colour.h"
#include "media/fmp4.h"
#include "media/h264/avc_track.h"
#include "media/multiplex.h"
#include "media/parts.h"
#include "media/retiming.h"
#include "media/segment_template.h"
#include "media/silence.h"
#include "pixels/base_encoding.h"
#include "pixels/base_track.h"
#include "pixels/further_bases.h"
#include "pixels/layout.h"
#include "rehearsal/checker/feed_log.h"
#include "rehearsal/checker/match_key.h"
#include "rehearsal/checker/picture_check.h"
#include "rehearsal/checker/track_digests.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::rehearsal {
namespace {

namespace fs = std::filesystem;

constexpr int segment_s = segment_period_ms / 1000;
/// The shortest loop that holds a whole number of AAC frames at 48 kHz. It begins at ffmpeg's second
/// segment, since the first has the sound's priming samples.
constexpr segment_number clip_segments = 4;
constexpr segment_number listed_segments = 5;

pixels::base_encoding encoding_for(const ingest::rung& which, model::video_range range, bool clean) {
  if (!which.hevc) {
    return clean ? pixels::clean_encoding_for(which.height) : pixels::base_encoding_for(which.height);
  }
  pixels::base_encoding encoding =
      pixels::hevc_base_encoding_for(which.height, pixels::usual_hevc_format(range));
  encoding.filter = fmt::format("{},setparams=colorspace=bt709,{}",
                                media::range_filters(model::sdr_range, range), encoding.filter);
  return encoding;
}

/// The picture scrolls, so that motion vectors point past its lower edge, towards the bands.
std::vector<std::string> encoder_command(const scenario& settings, const fs::path& folder, bool clean) {
  const auto& [rungs, commentaries, range, surround] = settings.ladder;
  const int highest = std::ranges::max(rungs, {}, &ingest::rung::height).height;
  const model::catalogue choices = publishing::generate_catalogue(settings.match);
  std::string graph = fmt::format("testsrc2=s={}x{}:r={},scroll=h=0.003:v=0.01,noise=c0s=10:c0f=t,split={}",
                                  pixels::width_for_height(highest), highest, frames_a_second, rungs.size());
  std::string chains;
  std::string options;
  std::vector<std::string> variants;
  for (std::size_t index = 0; index < rungs.size(); ++index) {
    const pixels::base_encoding encoding = encoding_for(rungs[index], range, clean);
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
    const bool is_surround = surround && std::cmp_equal(index + 1, commentaries);
    // Beside other outputs, ffmpeg 5.1 can give the E-AC-3 encoder a frame of the wrong size.
    chains += fmt::format(";sine=f={}:r=48000{}[a{}]", 220 * (index + 1),
                          is_surround ? ":samples_per_frame=1536,aformat=channel_layouts=5.1" : "", index);
    options += fmt::format(" -map [a{0}] -c:a:{0} {1} -b:a:{0} {2}k", index, is_surround ? "eac3" : "aac",
                           is_surround ? 192 : 32);
    variants.push_back(
        fmt::format("a:{0},name:a{0},agroup:sound,language:{1}", index, choices.languages(index)));
  }
  const int segment_frames = frames_a_second * segment_s;
  const std::string encoding =
      fmt::format("ffmpeg -nostdin -loglevel error -filter_complex {}{}{} -g {} -t {} ", graph, chains,
                  options, segment_frames, (clip_segments + 2) * segment_s);
  std::vector<std::string> command;
  if (const auto parts = static_cast<int>(settings.match.parts); parts > 1) {
    const int part_frames = (segment_frames + parts - 1) / parts;
    command = absl::StrSplit(
        fmt::format("{}-f mp4 -movflags frag_keyframe+empty_moov+delay_moov+default_base_moof+skip_trailer "
                    "-frag_duration {}",
                    encoding, (part_frames * 1'000'000 / frames_a_second) - 1),
        ' ');
    command.emplace_back(folder / "multiplex.mp4");
    return command;
  }
  command =
      absl::StrSplit(fmt::format("{}-f hls -hls_time {} -hls_segment_type fmp4 -master_pl_name master.m3u8 "
                                 "-hls_fmp4_init_filename {}_init.mp4",
                                 encoding, segment_s, variants.size() > 1 ? "%v" : "v0"),
                     ' ');
  command.insert(command.end(), {"-var_stream_map", absl::StrJoin(variants, " "), "-hls_segment_filename",
                                 folder / "%v_%d.m4s", folder / "%v.m3u8"});
  return command;
}

/// Calls `visit` with the content of each box of this type.
template <class Visit>
void for_each_box(std::string_view boxes, std::string_view type, const Visit& visit) {
  while (const auto box = media::take_box(boxes)) {
    if (box->type == type) {
      visit(box->content);
    }
  }
}

/// Without its indexes, which repeat the fragments' times.
std::string fragments_of(std::string_view segment) {
  std::string kept;
  while (const auto box = media::take_box(segment)) {
    kept += box->type == "sidx" ? "" : box->whole;
  }
  return kept;
}

/// All of it, unless it closed short.
std::string first_parts(std::string segment, std::uint32_t planned, std::uint32_t kept) {
  if (kept > 0) {
    const std::string_view last = media::split_parts(segment, planned).at(kept - 1);
    segment.resize(last.data() + last.size() - segment.data());
  }
  return segment;
}

}  // namespace

ladder_video::ladder_video(const scenario& settings)
    : pixels_(settings.match.pixels), encrypted_(settings.match.encrypted), parts_(settings.match.parts) {
  const fs::path folder =
      fs::temp_directory_path() / ("touchline-clip-" + util::to_hex(util::random_bytes(4)));
  fs::create_directory(folder);
  const absl::Cleanup remove_folder = [&folder] { fs::remove_all(folder); };
  std::vector<stream> streams = encode(settings, folder, false);
  if (parts_ > 1) {
    const model::catalogue choices = publishing::generate_catalogue(settings.match);
    languages_ = absl::StrJoin(choices.languages().begin(),
                               choices.languages().begin() + settings.ladder.commentaries, ",");
  } else {
    master_playlist_ = util::read_file(folder / "master.m3u8");
  }
  if (settings.match.pictures) {
    fs::create_directory(folder / "clean");
    std::vector<stream> clean = encode(settings, folder / "clean", true);
    for (std::size_t index = 0; index < std::min(clean.size(), settings.ladder.rungs.size()); ++index) {
      streams[index].clean_clip = std::move(clean[index].clip);
    }
  }
  for (stream& each : streams) {
    add(std::move(each));
  }
}

std::vector<ladder_video::stream> ladder_video::encode(const scenario& settings, const fs::path& folder,
                                                       bool clean) {
  if (ctl::child_process({.argv = encoder_command(settings, folder, clean), .log = folder / "log"}).wait() !=
      0) {
    throw std::runtime_error(
        "ffmpeg could not encode the ladder; it needs to be built with libx264, and for HEVC with libx265 "
        "and zimg: " +
        util::read_file(folder / "log"));
  }
  if (settings.match.parts > 1) {
    return {read_multiplex(util::read_file(folder / "multiplex.mp4"))};
  }
  std::vector<stream> streams;
  streams.reserve(settings.ladder.rungs.size() + settings.ladder.commentaries);
  for (std::size_t index = 0; index < settings.ladder.rungs.size(); ++index) {
    streams.push_back(read_hls(folder, fmt::format("v{}", index)));
  }
  for (std::uint32_t index = 0; index < settings.ladder.commentaries; ++index) {
    streams.push_back(read_hls(folder, fmt::format("a{}", index)));
  }
  return streams;
}

ladder_video::stream ladder_video::read_hls(const fs::path& folder, const std::string& name) {
  stream read{.name = name, .init = util::read_file(folder / (name + "_init.mp4"))};
  for (segment_number number = 1; number <= clip_segments; ++number) {
    read.clip.push_back(fragments_of(util::read_file(folder / fmt::format("{}_{}.m4s", name, number))));
  }
  return read;
}

ladder_video::stream ladder_video::read_multiplex(std::string_view file) {
  stream read{.name = "all"};
  std::vector<std::string> segments(1);
  std::string pending;
  while (const auto box = media::take_box(file)) {
    pending += box->whole;
    if (box->type == "moov") {
      read.init = std::exchange(pending, {});
    } else if (box->type == "mdat") {
      const media::init_info info = media::read_init(read.init).value();
      if (const auto timing = media::read_segment(pending, info)) {
        segments.resize((timing->decode_time / info.timescale / segment_s) + 1);
      }
      segments.back() += std::exchange(pending, {});
    }
  }
  read.clip.assign(segments.begin() + 1, segments.begin() + 1 + clip_segments);
  return read;
}

void ladder_video::add(stream read) {
  for (const std::string& segment : read.clip) {
    for_each_box(segment, "moof", [&read](std::string_view /*moof*/) { ++read.clip_fragments; });
  }
  for (const auto& [id, video, init] : media::split_init(read.init)) {
    read.timescales[id] = media::read_init(init).value().timescale;
    track& added = tracks_.emplace_back(
        track{streams_.size(), id, video, pixels_ && video ? pixels::composite_init(init) : init});
    if (pixels_ && video && !pixels::layout_of(init).hevc) {
      added.parameters = media::h264::read_first_stream(init);
    }
    for (std::size_t index = 0; pixels_ && video && index < clip_segments; ++index) {
      added.pictures.push_back(digests_of_base_pictures(init, media::samples_of(read.clip[index], id)));
    }
  }
  streams_.push_back(std::move(read));
}

std::string ladder_video::stream::segment(segment_number number, bool clean) const {
  const std::uint64_t loops = number / clip_segments;
  const std::uint32_t skipped_fragments = media::read_fragments(clip.front()).first_sequence - 1;
  std::string bytes = (clean ? clean_clip : clip)[number % clip_segments];
  const auto add_to_field = [&bytes](std::string_view box, std::uint64_t amount) {
    const std::string_view field = box.substr(4);  // after the version and flags
    media::set_number(bytes, field.data() - bytes.data(),
                      media::field_reader(field).number(field.size()) + amount, field.size());
  };
  for_each_box(bytes, "moof", [&](std::string_view moof) {
    add_to_field(media::find_box(moof, {"mfhd"}), (loops * clip_fragments) - skipped_fragments);
    for_each_box(moof, "traf", [&](std::string_view traf) {
      const std::uint32_t id = media::field_reader(media::find_box(traf, {"tfhd"})).skip(4).u32();
      add_to_field(media::find_box(traf, {"tfdt"}), loops * clip_segments * segment_s * timescales.at(id));
    });
  });
  return bytes;
}

std::string ladder_video::stream::upload(segment_number number) const {
  std::string usual = segment(number);
  if (clean_clip.empty()) {
    return usual;
  }
  const std::string clean = segment(number, true);
  std::string joined;
  for (std::string_view own = usual, further = clean; const auto part = media::take_part(own);) {
    std::string fragment(*part);
    pixels::attach_base(fragment, model::clean_base, media::take_part(further).value());
    joined += fragment;
  }
  return joined;
}

std::string ladder_video::stream::playlist(segment_number newest) const {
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
  const std::string init_headers =
      parts_ > 1 ? fmt::format("Touchline-Tracks: separate\r\nTouchline-Languages: {}\r\n", languages_) : "";
  for (const stream& each : streams_) {
    if (number == 0) {
      made.files.push_back({.name = each.name + "_init.mp4", .bytes = each.init, .headers = init_headers});
    }
    if (parts_ > 1) {
      made.name = fmt::format("{}_{}.m4s", each.name, number);
      made.bytes = each.upload(number);
      return made;
    }
    made.files.push_back(
        {fmt::format("{}_{}.m4s", each.name, number), each.upload(number), publishing::file_kind::segment,
         fmt::format("Touchline-In-Order: 1\r\nTouchline-Init: {}_init.mp4\r\n", each.name)});
    made.files.push_back({each.name + ".m3u8", each.playlist(number), publishing::file_kind::playlist});
  }
  if (number == 0) {
    made.files.push_back({"master.m3u8", master_playlist_, publishing::file_kind::master_playlist});
  }
  return made;
}

/// The picture goes on from its last frame, and the sound by the whole frames that keep it nearest in step.
void ladder_video::close_up(std::string_view kept, std::string_view next) {
  const auto& timescales = streams_.front().timescales;
  const track& picture = tracks_.front();
  for (track& each : tracks_) {
    const media::init_info info{.track_id = each.id, .timescale = timescales.at(each.id)};
    const media::segment_timing last = media::read_segment(kept, info).value();
    const auto lost = static_cast<std::int64_t>(media::read_segment(next, info).value().decode_time -
                                                last.decode_time - last.duration);
    const std::int64_t adjoining = each.moved.shift() - lost;
    const std::int64_t in_step =
        media::rescale(picture.moved.shift(), timescales.at(picture.id), info.timescale);
    const std::int64_t frames =
        each.video ? 0 : media::rescale(in_step - adjoining, media::aac_frame_samples, 1);
    each.moved.set_track_id(each.id);
    each.moved.set_lead(static_cast<std::int32_t>(frames * media::aac_frame_samples));
    each.moved.set_shift(adjoining + each.moved.lead());
    each.moved.set_frame_duration(media::aac_frame_samples);
    each.moved.set_aac_channels(1);
  }
}

std::string ladder_video::served(const track& of, const std::string& kept) const {
  return of.moved.shift() == 0
             ? kept
             : media::retime(kept, {&of.moved, 1}, streams_[of.stream].timescales.at(of.id));
}

void ladder_video::describe(wire::segment& published, std::uint32_t parts_kept) {
  std::string kept;
  for (track& each : tracks_) {
    const stream& from = streams_[each.stream];
    kept = first_parts(from.segment(published.number()), parts_, parts_kept);
    const std::string bytes = served(each, kept);
    each.moved.clear_lead();
    wire::track& listed = each.video ? *published.add_renditions() : *published.add_commentaries();
    listed.set_init(published.number() == 0 ? each.served_init : "");
    listed.set_timing(digest_of_timing(bytes, each.id));
    if (!each.video) {
      listed.set_digest(digest_of_sound(bytes, each.id));
    } else if (!pixels_) {
      listed.set_digest(digest_of(encrypted_ ? as_decrypted(bytes) : bytes));
    } else {
      listed.set_digest(read_spliced(bytes, each.id).value().base_digest);
      listed.set_slice_data(parts_ > 1 && each.parameters
                                ? digest_of_slice_data(bytes, *each.parameters, each.id)
                                : listed.digest());
      const std::size_t pictures = media::samples_of(bytes, each.id).size();
      listed.set_pictures(each.pictures[published.number() % clip_segments].at(pictures - 1));
    }
    if (each.video && !from.clean_clip.empty()) {
      const std::string clean = first_parts(from.segment(published.number(), true), parts_, parts_kept);
      listed.set_clean(read_spliced(served(each, clean), each.id).value().base_digest);
    }
  }
  if (parts_kept > 0) {
    close_up(kept, streams_.front().segment(published.number() + 1));
  }
}

}  // namespace touchline::rehearsal
