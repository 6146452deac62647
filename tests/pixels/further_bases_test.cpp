#include "pixels/further_bases.h"

#include <gmock/gmock.h>

#include "media/parts.h"
#include "pixels/real_video.h"

namespace touchline::pixels {
namespace {

using ::testing::HasSubstr;
using ::testing::Optional;

/// Segments of five frames, so that a few seconds make many switches.
testing::hls_output encoded_as(const base_encoding& encoding, double seconds, std::string_view more = "") {
  const testing::scratch_folder folder;
  testing::ffmpeg(fmt::format(
      R"({} "{}" -g 5 -b:v 300k {} -movflags frag_keyframe+empty_moov+default_base_moof+skip_trailer {}/all.mp4)",
      moving_picture(25, seconds, "320x180"), absl::StrJoin(encoding.arguments(), R"(" ")"), more,
      folder.path().string()));
  const std::string all = util::read_file(folder.path() / "all.mp4");
  testing::hls_output made{.init = all.substr(0, all.find("moof") - 4)};
  for (std::string_view rest = std::string_view(all).substr(made.init.size());
       const auto part = media::take_part(rest);) {
    made.segments.emplace_back(*part);
  }
  return made;
}

std::string carrying(std::string usual, std::string_view further, model::base_kind kind = model::clean_base) {
  attach_base(usual, kind, further);
  return usual;
}

TEST(further_bases, each_comes_out_as_it_went_in) {
  const auto usual = encoded_as(base_encoding_for(180), 0.4);
  const auto clean = encoded_as(clean_encoding_for(180), 0.4);
  const std::string both = carrying(usual.segments.at(0), clean.segments.at(0)) +
                           carrying(usual.segments.at(1), clean.segments.at(1));
  EXPECT_EQ(check_further_bases(both, false), std::nullopt);
  EXPECT_TRUE(detach_base(both, model::usual_base) == usual.segments[0] + usual.segments[1]);
  EXPECT_TRUE(detach_base(both, model::clean_base) == clean.segments[0] + clean.segments[1]);
  EXPECT_EQ(detach_base(usual.segments[0], model::clean_base), "");
  EXPECT_EQ(detach_base("stand-in bytes", model::usual_base), "stand-in bytes");
}

TEST(further_bases, one_that_could_not_take_the_composites_place_is_refused_with_the_cause) {
  const auto usual = encoded_as(base_encoding_for(180), 0.4);
  const auto clean = encoded_as(clean_encoding_for(180), 0.4);
  const auto refusal = [&](std::string_view further, const std::string& rest = "") {
    return check_further_bases(carrying(usual.segments.at(0), further) + rest, false);
  };
  EXPECT_THAT(refusal("rubbish"), Optional(HasSubstr("not an fMP4 fragment")));
  EXPECT_THAT(refusal(clean.segments.at(1)), Optional(HasSubstr("other times")));
  EXPECT_THAT(refusal(clean.segments.at(0), usual.segments.at(1)), Optional(HasSubstr("other times")));
  EXPECT_THAT(refusal(clean.segments.at(0) + clean.segments.at(1), usual.segments.at(1)),
              Optional(HasSubstr("fragments lack it")));
  EXPECT_THAT(refusal(usual.segments.at(0)), Optional(HasSubstr("its size")));
  EXPECT_THAT(refusal(encoded_as(clean_encoding_for(180), 0.2, "-refs 3").segments.at(0)),
              Optional(HasSubstr("parameter sets differ")));
  EXPECT_THAT(check_further_bases(carrying(usual.segments[0], clean.segments[0], model::base_kind{7}), false),
              Optional(HasSubstr("kind is unknown")));
}

/// TOUCHLINE_SWITCHES=1000 plays that many.
TEST(further_bases, switching_at_every_segment_changes_no_sample_of_either_picture) {
  const char* wanted = std::getenv("TOUCHLINE_SWITCHES");  // NOLINT(concurrency-mt-unsafe)
  const std::size_t segments = (wanted != nullptr ? std::stoul(wanted) : 20) + 1;
  const auto usual = encoded_as(base_encoding_for(180), 0.2 * static_cast<double>(segments));
  const auto clean = encoded_as(clean_encoding_for(180), 0.2 * static_cast<double>(segments));
  const banded_match match;
  std::string cards = composite_init(usual.init);
  std::string whole = clean.init;
  std::string switching = cards;
  for (std::size_t number = 0; number < segments; ++number) {
    const std::string composite = join(match.prepare(usual.init, usual.segments.at(number))->render({}));
    cards += composite;
    whole += clean.segments.at(number);
    switching += number % 2 == 0 ? composite : clean.segments[number];
  }
  const std::array alone{samples_in(cards, "320:180:0:0"), samples_in(whole, "320:180:0:0")};
  const std::string played = samples_in(switching, "320:180:0:0");
  constexpr std::size_t segment_bytes = std::size_t{5} * 320 * 180 * 3 / 2;
  ASSERT_EQ(played.size(), segments * segment_bytes);
  EXPECT_TRUE(alone[0] != alone[1]);
  for (std::size_t number = 0; number < segments; ++number) {
    ASSERT_EQ(played.compare(number * segment_bytes, segment_bytes, alone.at(number % 2),
                             number * segment_bytes, segment_bytes),
              0)
        << number;
  }
}

}  // namespace
}  // namespace touchline::pixels
