#include <gmock/gmock.h>

#include <set>

#include "media/multiplex.h"
#include "pixels/real_video.h"
#include "pixels/verification.h"
#include "support/multiplex.h"

namespace touchline::pixels {
namespace {

using testing::chunked_output;
using ::testing::HasSubstr;
using ::testing::Optional;

struct splicing_parts : ::testing::TestWithParam<const char*> {
  [[nodiscard]] std::string render(const std::string& bytes, bool continues, combination variant,
                                   earlier_bands mode = earlier_bands::repeat) const {
    return join(render::make_pixel_source(match.info, match.seal(),
                                          splicer(base.init, bytes, continues ? 1 : 0, mode), {}, match.cache)
                    ->render(variant));
  }

  static constexpr combination before{0, 1, 0};
  static constexpr combination after{1, 5, 1};
  const chunked_output base =
      testing::encode_multiplex(fmt::format("{} {}", moving_picture(25, 4), base_arguments(360, GetParam())));
  const banded_match match;
};

TEST_P(splicing_parts, keeps_the_play_exact_and_repeats_the_bands_of_a_segments_start) {
  std::string in_parts = composite_init(base.init);
  std::optional<part_verifier> verifier;
  ASSERT_EQ(base.chunks.size(), 2 * chunked_output::parts);
  for (std::size_t index = 0; index < base.chunks.size(); ++index) {
    const bool continues = index % chunked_output::parts != 0;
    EXPECT_EQ((continues ? *verifier : verifier.emplace(base.init)).verify_next(base.chunks[index]),
              std::nullopt);
    in_parts += render(base.chunks[index], continues, index < 2 ? before : after);
  }
  const std::string whole = composite_init(base.init) + render(base.segment(0), false, before) +
                            render(base.segment(1), false, after);
  EXPECT_TRUE(samples_in(in_parts, "iw:ih:0:0") == samples_in(whole, "iw:ih:0:0"));
  const std::string play = samples_in(base.init + base.segment(0) + base.segment(1), "iw:288:0:0");
  EXPECT_EQ(play.size(), 100 * 640 * 288 * 3 / 2);
  EXPECT_TRUE(samples_in(in_parts, "iw:288:0:0") == play);
}

TEST_P(splicing_parts, a_change_in_mid_segment_shows_in_that_part_and_leaves_the_play_exact) {
  const std::string init = composite_init(base.init);
  const auto below_play = [](const std::string& video) { return samples_in(video, "iw:72:0:288"); };
  const std::string old_bands = below_play(init + render(base.segment(0), false, before));
  const std::string new_bands = below_play(init + render(base.segment(0), false, after));
  const std::string play = samples_in(base.init + base.segment(0), "iw:288:0:0");
  for (std::size_t changed = 1; changed < chunked_output::parts; ++changed) {
    std::string video = init;
    for (std::size_t index = 0; index < chunked_output::parts; ++index) {
      video += index < changed ? render(base.chunks[index], index > 0, before)
                               : render(base.chunks[index], true, after, earlier_bands::redraw);
    }
    EXPECT_TRUE(samples_in(video, "iw:288:0:0") == play);
    // Each frame has exactly the old bands or the new. B-frames can put the change off by three of them.
    constexpr std::size_t frame_bytes = 640 * 72 * 3 / 2;
    const std::string shown = below_play(video);
    const std::size_t old_frames =
        (std::ranges::mismatch(shown, old_bands).in1 - shown.begin()) / frame_bytes;
    EXPECT_GE(old_frames, 10 * changed);
    EXPECT_LE(old_frames, (10 * changed) + 3);
    EXPECT_TRUE(shown.substr(old_frames * frame_bytes) == new_bands.substr(old_frames * frame_bytes));
  }
}

TEST_P(splicing_parts, no_slice_of_a_redrawn_picture_claims_that_the_others_have_its_type) {
  const std::string part = render(base.chunks[1], true, after, earlier_bands::redraw);
  int mixed = 0;
  for (const std::string_view sample : media::samples_of(part, 1)) {
    std::set<std::uint32_t> types;
    for (const std::string_view nal : media::h264::split_sample(sample)) {
      if (media::h264::is_slice(nal)) {
        media::h264::bit_reader header(nal.substr(1));
        header.ue();
        types.insert(header.ue());
      }
    }
    if (std::ranges::any_of(types, [&](std::uint32_t type) { return type % 5 != *types.begin() % 5; })) {
      ++mixed;
      EXPECT_LT(*types.rbegin(), 5U);
    }
  }
  EXPECT_GT(mixed, 0);
}

INSTANTIATE_TEST_SUITE_P(, splicing_parts,
                         ::testing::Values(":rc-lookahead=0:sync-lookahead=0:mbtree=0", ":bframes=3:ref=3",
                                           ":bframes=3:b-adapt=0:ref=3:weightp=2",
                                           ":bframes=2:b-adapt=0:b-pyramid=none:no-deblock=1"));

TEST(part_verifier, refuses_the_first_part_whose_play_would_be_damaged_and_all_that_follow) {
  // It stands still for 0.8 s, so that no vector leaves the picture until the third part.
  const chunked_output base =
      testing::encode_multiplex(moving_picture(25, 1.2, "640x288") +
                                " -vf tpad=start=20:color=gray -c:v libx264 -preset veryfast -profile:v main "
                                "-x264-params slice-max-mbs=680:bframes=0:scenecut=0");
  part_verifier verifier(base.init);
  EXPECT_EQ(verifier.verify_next(base.chunks.at(0)), std::nullopt);
  EXPECT_EQ(verifier.verify_next(base.chunks.at(1)), std::nullopt);
  EXPECT_THAT(verifier.verify_next(base.chunks.at(2)), Optional(HasSubstr("not exactly black")));
  EXPECT_NE(verifier.verify_next(base.chunks.at(3)), std::nullopt);
  EXPECT_THAT(part_verifier(base.init).verify_next(base.chunks.at(1)), Optional(HasSubstr("IDR")));
}

TEST(multiplex, each_track_comes_out_as_the_packets_that_went_in) {
  const chunked_output all = testing::encode_multiplex(
      moving_picture(25, 2, "128x72") +
      " -f lavfi -i sine=d=2 -f lavfi -i sine=880:d=2 -map 1 -map 0 -map 0 -map 2 -s:v:1 64x36 -bf 0");
  const auto inits = media::split_init(all.init);
  ASSERT_EQ(inits.size(), 4U);
  for (std::size_t at = 0; const std::uint32_t id : {2, 3, 1, 4}) {
    const media::separate_init& track = inits.at(at++);
    EXPECT_EQ(track.id_in_multiplex, id);
    std::string parts;
    for (std::size_t part = 0; part < chunked_output::parts; ++part) {
      parts += media::separate_track(all.chunks.at(part), id);
    }
    EXPECT_TRUE(parts == media::separate_track(all.segment(0), id));
    const std::string packets = decoded(track.bytes + parts, "-map 0 -copyts -c copy -f framecrc");
    EXPECT_GT(std::ranges::count(packets, '\n'), 50);
    EXPECT_EQ(packets, decoded(all.init + all.segment(0),
                               fmt::format("-map 0:{} -copyts -c copy -f framecrc", id - 1)));
  }
  EXPECT_EQ(media::separate_track(all.segment(0), 5), "");
}

}  // namespace
}  // namespace touchline::pixels
