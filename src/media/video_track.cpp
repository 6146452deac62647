#include "media/video_track.h"

#include <algorithm>

#include "media/box_writer.h"
#include "media/hevc/slices.h"
#include "media/unsupported.h"

namespace touchline::media {

std::optional<video_codec> video_codec_of(std::string_view entry_type) {
  if (entry_type == "avc1" || entry_type == "avc3") {
    return video_codec::h264;
  }
  return entry_type == "hvc1" || entry_type == "hev1" ? std::optional(video_codec::hevc) : std::nullopt;
}

std::string_view configuration_of(const box& sample_entry) {
  constexpr std::size_t visual_fields_bytes = 78;
  return find_box(field_reader(sample_entry.content).skip(visual_fields_bytes).rest(),
                  {video_codec_of(sample_entry.type) == video_codec::hevc ? "hvcC" : "avcC"});
}

bool is_idr_sample(video_codec codec, std::string_view sample) {
  return codec == video_codec::h264
             ? h264::is_idr(sample)
             : std::ranges::any_of(h264::split_sample(sample), hevc::is_idr, hevc::type_of);
}

located_track locate_video_track(std::string_view init) {
  const std::string_view moov = find_box(init, {"moov"});
  std::vector<std::string_view> video;
  for (std::string_view rest = moov; const auto child = take_box(rest);) {
    if (child->type == "trak" &&
        field_reader(find_box(child->content, {"mdia", "hdlr"})).skip(8).rest().starts_with("vide")) {
      video.push_back(child->content);
    }
  }
  require(video.size() == 1, "it is not fragmented MP4 with one video track");
  located_track track{.header = find_box(video[0], {"tkhd"}), .ancestors = {moov, video[0]}};
  track.id = field_after_dates(track.header);
  for (const std::string_view type : {"mdia", "minf", "stbl", "stsd"}) {
    track.ancestors.push_back(find_box(track.ancestors.back(), {type}));
  }
  std::string_view entries = field_reader(track.ancestors.back()).skip(8).rest();
  track.entry = take_box(entries).value_or(box{});
  track.configuration = configuration_of(track.entry);
  const auto codec = video_codec_of(track.entry.type);
  require(codec && !track.configuration.empty() && track.header.size() >= 8, "it is neither H.264 nor HEVC");
  track.codec = codec.value_or(video_codec::h264);
  track.ancestors.insert(track.ancestors.end(), {track.entry.content, track.configuration});
  return track;
}

std::string with_configuration(std::string_view init, std::string_view configuration, std::uint32_t height) {
  constexpr std::size_t entry_height_at = 26;
  const located_track located = locate_video_track(init);
  const auto offset_of = [init](std::string_view part) {
    return static_cast<std::size_t>(part.data() - init.data());
  };
  std::string out(init);
  set_number(out, offset_of(located.header) + located.header.size() - 4, height << 16, 4);
  set_number(out, offset_of(located.entry.content) + entry_height_at, height, 2);
  for (const std::string_view content : located.ancestors) {
    const std::size_t size_at = offset_of(content) - 8;
    require(field_reader(init).skip(size_at).u32() == content.size() + 8, "its moov box has 64-bit sizes");
    add_to_u32(out, size_at, configuration.size() - located.configuration.size());
  }
  return out.replace(offset_of(located.configuration), located.configuration.size(), configuration);
}

}  // namespace touchline::media
