#include "overlay/compositor.h"

#include <gmock/gmock.h>

#include "build_paths.h"
#include "media/boxes.h"
#include "overlay/folded_match.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::overlay {
namespace {

using ::testing::HasSubstr;

const std::string base_bytes("the base\0segment", 16);

model::match_info final_match() {
  return match_with(R"({"languages":["es","ja","tlh"],"sponsors":["aurora","</script>\"=1+1"],"cost":1000,
      "stats":["none","score","possession","distance","speed","radar","player:h9"]})");
}

model::seal short_match() {
  folded_match match;
  for (int step = 0; step < 5; ++step) {
    match.add(1799100000000 + step * 500,
              fmt::format(
                  R"("type":"tracking","ball":{{"x":{0},"y":-3.2}},"players":[)"
                  R"({{"id":"h9","team":"home","x":{0},"y":-4}},{{"id":"a4","team":"away","x":20,"y":{1}}}])",
                  10.1 + 3 * step, step));
  }
  match.add(1799100000150, R"("type":"goal","team":"home","player":"h9")");
  match.add(1799099998000, R"("type":"card","team":"away","player":"<script>","colour":"yellow")");
  match.add(1799100001000, fmt::format(R"("type":"retract","ref":{})",
                                       match.add(1799100000900, R"("type":"goal","team":"away")")));
  model::seal sealed = match.seal();
  sealed.set_figures(
      match.folded.figures(0));  // untimed, as cd23e78 stored them: their bytes must not change
  return sealed;
}

TEST(descriptors, match_the_golden_file) {
  const descriptors texts(final_match(), short_match());
  std::string lines = texts.plain() + "\n";
  for (std::uint16_t stats = 0; stats < 7; ++stats) {
    lines += texts.of({static_cast<std::uint16_t>(stats % 3), stats, static_cast<std::uint16_t>(stats % 2)});
    lines += '\n';
  }
  EXPECT_EQ(lines, util::read_file(TOUCHLINE_SOURCE_DIR "/tests/overlay/golden/descriptors.jsonl"));
}

// Both proofs were worked out from the golden descriptors by Python's hashlib.pbkdf2_hmac.
TEST(compositor, a_composite_is_one_box_with_the_proof_and_then_the_base) {
  const compositor renderer(final_match(), short_match(), share(base_bytes));
  const descriptors texts(final_match(), short_match());
  for (const auto& [bytes, descriptor, proof] :
       {std::tuple{renderer.composite({}), texts.of({}),
                   "4c8e06962b901e8ecefb6bb78c54bbd7c0dc48ad2453cef079aee501feb6475d"},
        std::tuple{renderer.plain(), texts.plain(),
                   "f9988d4c150e9c29acdf0883669beb0774efddd1cb284934328b2cdb861f39b5"}}) {
    std::string_view rest = bytes;
    const auto box = media::take_box(rest);
    ASSERT_TRUE(box);
    EXPECT_EQ(box->type, "emsg");
    EXPECT_THAT(std::string(box->content),
                HasSubstr(std::string("touchline.overlay") + '\0' + descriptor + "TXXX"));
    EXPECT_TRUE(box->content.ends_with(std::string("touchline.proof") + '\0' + proof));
    EXPECT_EQ(rest, base_bytes);
  }
}

TEST(compositor, a_box_alone_is_the_composite_without_its_base_on_both_sides_of_hmacs_block) {
  for (const std::size_t size : {1, 63, 64, 65, 100'000}) {
    const std::string base(size, 'v');
    const compositor renderer(final_match(), short_match(), share(base));
    for (const combination choice : {combination{}, combination{1, 2, 1}}) {
      EXPECT_EQ(renderer.box(choice) + base, renderer.composite(choice)) << size;
    }
  }
}

TEST(compositor, both_boxes_span_the_segment_on_the_media_timeline_under_ids_of_their_own) {
  std::string viewer;
  append_viewer_box(viewer, short_match(), "{}");
  const std::string overlay = compositor(final_match(), short_match(), share(base_bytes)).plain();
  EXPECT_EQ(util::to_hex(viewer.substr(12, 20)), "00003200000000000006a4000000640000000022");
  EXPECT_EQ(util::to_hex(overlay.substr(12, 20)), "00003200000000000006a4000000640000000023");
  EXPECT_TRUE(viewer.ends_with(std::string("touchline.viewer") + '\0' + "{}"));
}

TEST(phrases, a_tag_finds_its_language_or_english) {
  EXPECT_EQ(phrasebook_for("es-MX").at("goal"), "\"¡Gol!\"");
  EXPECT_EQ(phrasebook_for("ZH-Hans-CN").at("goal"), "\"进球！\"");
  EXPECT_EQ(phrasebook_for("est").at("goal"), "\"Goal!\"");
  EXPECT_EQ(phrasebook_for("").at("goal"), "\"Goal!\"");
}

TEST(phrases, every_language_has_every_phrase) {
  const auto books = nlohmann::json::parse(util::read_file(TOUCHLINE_SOURCE_DIR "/src/overlay/phrases.json"));
  EXPECT_GE(books.size(), 8U);
  for (const auto& [tag, book] : books.items()) {
    for (const auto& [key, english] : books["en"].items()) {
      EXPECT_NE(book.value(key, ""), "") << tag << " lacks " << key;
    }
  }
}

}  // namespace
}  // namespace touchline::overlay
