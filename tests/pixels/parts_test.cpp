#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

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
  [[nodiscard]] std::string render(const std::string& bytes, bool continues, combination variant) const {
    return join(render::make_pixel_source(match.info, match.seal(),
                                          splicer(base.init, bytes, continues ? 1 : 0), {}, match.cache)
                    ->render(variant));
  }

  static constexpr combination before{0, 1, 0};
  static constexpr combination after{1, 5, 1};
  const chunked_output base =
      testing::encode_multiplex(fmt::format("{} {}", moving_picture(25, 4), base_arguments(360, GetParam())));
  const banded_match match;
};

TEST_P(splicing_parts, keeps_the_play_exact_and_changes_bands_only_at_a_segments_start) {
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

TEST_P(splicing_parts, known_issue_a_change_in_mid_segment_waits_for_the_next_however_long_that_takes) {
  const std::string first = composite_init(base.init) + render(base.chunks[0], false, before);
  const auto shown = [&](combination variant) {
    return samples_in(first + render(base.chunks[1], true, variant), "iw:ih:0:0");
  };
  const std::string unchanged = shown(before);
  ASSERT_FALSE(unchanged.empty());
  ASSERT_TRUE(samples_in(composite_init(base.init) + render(base.chunks[0], false, after), "iw:ih:0:0") !=
              samples_in(first, "iw:ih:0:0"))
      << "the two look alike at a segment's start too";
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(shown(after) != unchanged), "");
}

INSTANTIATE_TEST_SUITE_P(, splicing_parts,
                         ::testing::Values(":rc-lookahead=0:sync-lookahead=0:mbtree=0", ":bframes=3:ref=3"));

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
