// What is encrypted here is decrypted by ffmpeg, which shares no code with it.
#include "media/cenc/encryption.h"

#include <gmock/gmock.h>

#include "media/box_writer.h"
#include "media/cenc/drm_systems.h"
#include "media/cenc/key_groups.h"
#include "media/fmp4.h"
#include "media/hevc/slices.h"
#include "media/key_frame.h"
#include "media/multiplex.h"
#include "media/retiming.h"
#include "media/video_track.h"
#include "pixels/real_video.h"
#include "support/multiplex.h"
#include "util/bytes.h"

namespace touchline::pixels {
namespace {

namespace cenc = media::cenc;
using testing::encode_hls;
using ::testing::HasSubstr;
using ::testing::Optional;

cenc::cipher_key secret() {
  return {"0123456789abcdef", "an IV, 16 bytes."};
}

std::string protect(const std::string& init) {
  model::content_key key;
  key.set_id("the id of a key.");
  key.set_iv(secret().iv);
  *key.add_signals() = cenc::signal_of(cenc::clear_key, key.id());
  return cenc::protect_init(init, key);
}

/// A line for each packet, or for each decoded frame. ffmpeg decrypts several fragments only from a pipe.
std::string checksums(const std::string& stream, std::string_view options,
                      const std::string& key = secret().key) {
  const testing::scratch_folder folder;
  util::write_file(folder.path() / "in.mp4", stream);
  testing::ffmpeg(fmt::format(
      "-xerror -decryption_key {1} -i pipe: -map 0 {2} -f framemd5 - <{0}/in.mp4 | grep -v '^#' | "
      "cut -d, -f1-6 >{0}/out",
      folder.path().string(), util::to_hex(key), options));
  return util::read_file(folder.path() / "out");
}

/// Of each sample of a segment's first `traf`, read through `saio` and `saiz` as a device would.
std::vector<cenc::subsample_map> maps_in(std::string_view segment) {
  const std::string_view moof = segment.substr(segment.find("moof") - 4);
  const std::string_view traf = media::find_box(moof, {"moof", "traf"});
  media::field_reader entries(
      moof.substr(media::field_reader(media::find_box(traf, {"saio"})).skip(8).u32()));
  std::vector<cenc::subsample_map> maps;
  for (const unsigned char size : media::find_box(traf, {"saiz"}).substr(9)) {
    cenc::subsample_map& map = maps.emplace_back(entries.number(2));
    EXPECT_EQ(size, 2 + (6 * map.size()));
    for (cenc::subsample& each : map) {
      each = {entries.number(2), entries.number(4)};
    }
  }
  return maps;
}

TEST(encrypted_key_frame, is_the_first_frame_of_its_segment) {
  const auto video =
      encode_hls(fmt::format("{} -f lavfi -i anoisesrc=d=2 -c:v libx264", moving_picture(10, 2, "160x96")));
  const std::string frame =
      media::key_frame_of(cenc::encrypt_segment(video.init, video.segments[0], secret()));
  EXPECT_NE(media::find_box(frame, {"mdat"}),
            media::find_box(media::key_frame_of(video.segments[0]), {"mdat"}));
  const std::string whole = checksums(video.init + video.segments[0], "-an");
  EXPECT_EQ(checksums(protect(video.init) + frame, "-an"), whole.substr(0, whole.find('\n') + 1));
}

TEST(named_key, leaves_every_offset_right) {
  const auto video =
      encode_hls(fmt::format("{} -f lavfi -i anoisesrc=d=2 -c:v libx264", moving_picture(10, 2, "160x96")));
  model::content_key key;
  key.set_id("the id of a key.");
  key.set_iv(secret().iv);
  *key.add_signals() = cenc::signal_of(cenc::clear_key, key.id());
  const std::string encrypted = cenc::encrypt_segment(video.init, video.segments[0], secret());
  const std::string named = cenc::name_key(encrypted, key, true);
  EXPECT_THAT(std::string(media::find_box(named, {"moof", "traf", "sgpd"})), HasSubstr(key.id()));
  EXPECT_THAT(std::string(media::find_box(named, {"moof", "pssh"})), HasSubstr(key.id()));
  EXPECT_EQ(maps_in(named), maps_in(encrypted));
  EXPECT_EQ(checksums(protect(video.init) + named, ""), checksums(video.init + video.segments[0], ""));
}

class encryption : public ::testing::TestWithParam<const char*> {};

TEST_P(encryption, changes_every_sample_and_ffmpeg_restores_each) {
  const auto video = encode_hls(fmt::format("{} -f lavfi -i anoisesrc=d=2.4 {}",
                                            moving_picture(10, 2.4, "160x96") + ",fade=in:d=2", GetParam()));
  std::string clear = video.init;
  std::string encrypted = protect(video.init);
  for (const std::string& segment : video.segments) {
    EXPECT_EQ(cenc::check_encryptable(video.init, segment), std::nullopt);
    const std::string made = cenc::encrypt_segment(video.init, segment, secret());
    for (const std::uint32_t track : {1, 2}) {
      for (const std::string_view sample : media::samples_of(segment, track)) {
        EXPECT_TRUE(sample.size() < 200 || made.find(sample) == std::string::npos);
      }
    }
    clear += segment;
    encrypted += made;
  }
  const std::string expected = checksums(clear, "-c copy");
  EXPECT_GT(std::ranges::count(expected, '\n'), 24);
  EXPECT_EQ(checksums(encrypted, "-c copy"), expected);
  EXPECT_NE(checksums(encrypted, "-v fatal -c copy", "fedcba9876543210"), expected);
}

// ffmpeg's own reader says where each header ends.
TEST_P(encryption, leaves_exactly_each_slice_header_clear) {
  const auto video =
      encode_hls(fmt::format("{} {}", moving_picture(10, 1.5, "160x96") + ",fade=in:d=2", GetParam()));
  const testing::scratch_folder folder;
  util::write_file(folder.path() / "in.mp4", video.init + video.segments.at(0));
  testing::ffmpeg(
      fmt::format("-v info -i {0}/in.mp4 -c copy -bsf:v trace_headers -f null - 2>&1 | sed -n "
                  "'s/.*trace_headers @ [^ ]* //p' | "
                  "awk '/^[A-Z]/ {{ if (slice) print int((end + 7) / 8); slice = /^Slice.* Header/; next }} "
                  "{{ end = $1 + length($3) }} END {{ if (slice) print int((end + 7) / 8) }}' >{0}/out",
                  folder.path().string()));

  const cenc::sample_mapper mapper(video.init);
  const bool is_hevc = media::locate_video_track(video.init).codec == media::video_codec::hevc;
  std::string found;
  for (const std::string_view sample : media::samples_of(video.segments.at(0), 1)) {
    const cenc::subsample_map map = mapper.map(1, sample).value();
    std::size_t index = 0;
    for (const std::string_view nal : media::h264::split_sample(sample)) {
      if (is_hevc ? media::hevc::is_slice(nal) : media::h264::is_slice(nal)) {
        const std::size_t clear_bytes = nal.size() - map.at(index++).protected_bytes;
        found += fmt::format("{}\n", media::h264::unescape(nal.substr(0, clear_bytes)).size());
      }
    }
  }
  EXPECT_FALSE(found.empty());
  EXPECT_EQ(found, util::read_file(folder.path() / "out"));
}

INSTANTIATE_TEST_SUITE_P(
    profiles, encryption,
    ::testing::Values("-c:v libx264 -profile:v baseline -x264-params slices=3",
                      "-c:v libx264 -preset slow -x264-params bframes=3:weightp=2:cqm=jvt -c:a ac3",
                      "-c:v libx264 -flags +ildct+ilme -x264-params no-deblock=1",
                      "-c:v libx264 -pix_fmt yuv444p10le", "-c:v libx264 -pix_fmt gray -tag:v avc3"));
INSTANTIATE_TEST_SUITE_P(
    hevc, encryption,
    ::testing::Values(
        "-c:v libx265 -x265-params log-level=none:pools=2:weightb=1:ref=4 -c:a eac3 -ac 6",
        "-c:v libx265 -pix_fmt yuv420p10le -tag:v hvc1 -x265-params "
        "log-level=none:pools=2:ctu=16:slices=3:open-gop=0:temporal-layers=1:scaling-list=default",
        "-c:v libx265 -pix_fmt gray -x265-params "
        "log-level=none:pools=none:info=0:no-deblock=1:repeat-headers=1",
        "-c:v libx265 -pix_fmt yuv444p -x265-params "
        "log-level=none:pools=2:ctu=32:no-sao=1:no-temporal-mvp=1"));

TEST(encrypted_parts, joined_are_the_same_bytes_as_their_segment) {
  const auto video =
      testing::encode_multiplex(moving_picture(10, 2.4, "160x96") + " -f lavfi -i sine=d=2.4 -c:v libx264");
  std::string joined;
  for (std::size_t part = 0; part < testing::chunked_output::parts; ++part) {
    joined += cenc::encrypt_segment(video.init, video.chunks.at(part), secret());
  }
  EXPECT_TRUE(joined == cenc::encrypt_segment(video.init, video.segment(0), secret()));
}

TEST(encrypted_sound, may_have_been_moved_and_led_by_silence) {
  const auto sound = encode_hls("-f lavfi -i anoisesrc=d=2:r=48000 -ac 2");
  model::retiming moved;
  moved.set_track_id(1);
  moved.set_shift(96'000);
  moved.set_lead(3 * 1024);
  moved.set_frame_duration(1024);
  moved.set_aac_channels(2);
  const std::string clear = media::retime(sound.segments.at(0), std::array{moved}, 48'000);
  ASSERT_EQ(media::samples_of(clear, 1).size(), media::samples_of(sound.segments.at(0), 1).size() + 3);
  EXPECT_EQ(checksums(protect(sound.init) + cenc::encrypt_segment(sound.init, clear, secret()), ""),
            checksums(sound.init + clear, ""));
}

TEST(encrypted_input, is_described_as_its_clear_form_and_keeps_its_tables_when_it_is_moved) {
  const auto video =
      encode_hls(moving_picture(10, 0.4, "160x96") + " -f lavfi -i anoisesrc=d=0.4 -c:v libx264");
  EXPECT_EQ(media::read_init(protect(video.init)).value().codecs,
            media::read_init(video.init).value().codecs);
  std::string made = cenc::encrypt_segment(video.init, video.segments.at(0), secret());
  const std::vector<cenc::subsample_map> maps = maps_in(made);
  media::set_number(made, made.find("saio") + 12, 0, 4);  // as wrong as it is once a `tfdt` box has grown
  model::retiming moved;
  moved.set_track_id(2);
  moved.set_shift(96'000);
  moved.set_lead(-1024);
  const std::string later = media::retime(made, std::array{moved}, 48'000);
  EXPECT_EQ(maps_in(later), maps);
  EXPECT_EQ(media::samples_of(later, 2), media::samples_of(made, 2)) << "encrypted sound is never cut";
}

TEST(unfit_video, is_refused_with_the_cause) {
  const std::string picture = moving_picture(5, 0.4, "160x720");
  const auto other = encode_hls(picture + " -c:v mpeg4");
  EXPECT_THAT(cenc::check_encryptable(other.init), Optional(HasSubstr("neither H.264 nor HEVC")));
  const auto sliced = encode_hls(picture + " -c:v libx264 -x264-params slices=43");
  EXPECT_THAT(cenc::check_encryptable(sliced.init, sliced.segments.at(0)), Optional(HasSubstr("42 slices")));
  const auto muxed = encode_hls(picture + " -f lavfi -i sine=d=0.4 -c:v libx264");
  EXPECT_THAT(cenc::check_encryptable(sliced.init, muxed.segments.at(0)),
              Optional(HasSubstr("cannot be encrypted")));
  EXPECT_THAT(cenc::check_encryptable(muxed.init, "any bytes"), Optional(HasSubstr("not an fMP4")));
  EXPECT_THAT(cenc::check_encryptable("any bytes"), Optional(HasSubstr("not fragmented MP4")));
}

TEST(subsamples, split_a_long_clear_run) {
  cenc::subsample_map map{{10, 100}, {60'000, 0}};
  cenc::append(map, {10'000, 7});
  EXPECT_EQ(map, (cenc::subsample_map{{10, 100}, {65'535, 0}, {4465, 7}}));
}

std::string composite(const banded_match& match, splicer base) {
  return join(render::make_pixel_source(match.info, match.seal(), std::move(base), {}, match.cache)
                  ->render({1, 3, 1}));
}

std::ptrdiff_t protected_slices(const cenc::subsample_map& map) {
  return std::ranges::count_if(map, [](const cenc::subsample& each) { return each.protected_bytes > 0; });
}

TEST(encrypted_bands, are_what_a_packager_makes_of_the_whole_composite) {
  const auto video =
      encode_hls(moving_picture(10, 0.4) + " -f lavfi -i anoisesrc=d=0.4 " + base_arguments(1080));
  const banded_match match;
  const std::string& clear = video.segments.at(0);
  const std::string made = composite(match, {video.init, cenc::encrypt_segment(video.init, clear, secret()),
                                             0, earlier_bands::repeat, encrypted_base{secret()}});
  EXPECT_TRUE(made == cenc::encrypt_segment(composite_init(video.init), composite(match, {video.init, clear}),
                                            secret()));
  EXPECT_EQ(protected_slices(maps_in(made).at(0)), 30);
}

TEST(clear_bands, leave_two_encrypted_slices_and_three_subsamples_in_a_picture) {
  const auto video =
      encode_hls(moving_picture(10, 0.4) + " -f lavfi -i anoisesrc=d=0.4 " + base_arguments(1080));
  const banded_match match;
  const std::string& clear = video.segments.at(0);
  const std::string made = composite(match, {video.init, cenc::encrypt_segment(video.init, clear, secret()),
                                             0, earlier_bands::repeat, encrypted_base{}});
  const std::string init = composite_init(video.init);
  EXPECT_EQ(checksums(protect(init) + made, ""), checksums(init + composite(match, {video.init, clear}), ""));
  ASSERT_EQ(maps_in(made).size(), 4);
  for (const cenc::subsample_map& map : maps_in(made)) {
    EXPECT_EQ(map.size(), 3);
    EXPECT_EQ(protected_slices(map), 2);
  }
}

TEST(encrypted_parts, take_new_bands_in_mid_segment) {
  const auto video = testing::encode_multiplex(moving_picture(10, 2) + " " + base_arguments(360));
  const banded_match match;
  const std::string init = composite_init(video.init);
  for (const encrypted_base& form : {encrypted_base{}, encrypted_base{secret()}}) {
    std::string clear = init;
    std::string encrypted = protect(init);
    for (std::size_t part = 0; part < testing::chunked_output::parts; ++part) {
      const std::size_t earlier = part == 0 ? 0 : 1;
      const earlier_bands mode = part == 2 ? earlier_bands::redraw : earlier_bands::repeat;
      const std::string& chunk = video.chunks.at(part);
      clear += composite(match, {video.init, chunk, earlier, mode});
      encrypted += composite(
          match, {video.init, cenc::encrypt_segment(video.init, chunk, secret()), earlier, mode, form});
    }
    EXPECT_EQ(std::ranges::count(checksums(clear, ""), '\n'), 20);
    EXPECT_EQ(checksums(encrypted, ""), checksums(clear, ""));
  }
}

}  // namespace
}  // namespace touchline::pixels
