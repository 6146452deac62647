// Each test takes a real answer with its overlay in the picture, plants one fault, and sees just that caught.
#include <gmock/gmock.h>

#include "ads/preparation.h"
#include "media/cenc/encryption.h"
#include "media/fmp4.h"
#include "media/parts.h"
#include "media/retiming.h"
#include "media/segment_template.h"
#include "pixels/real_video.h"
#include "rehearsal/checker/picture_check.h"
#include "rehearsal/checker/response_checker.h"
#include "rehearsal/coordinator/ladder_video.h"
#include "rehearsal/small_cluster.h"
#include "support/handmade_segment.h"

namespace touchline::rehearsal {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;
using util::json;

const scenario& settings() {
  static const scenario parsed = resized(parse_scenario(R"(name = ""
seed = 1
duration_s = 10
network = { sites = 2, machines_per_site = 2, capacity = 1 }
match = { ladder = ["180:100", 360], pixels = true }
audience = { viewers = [[0, 1]] })",
                                                        "ladder.toml"),
                                         {});
  return parsed;
}

ladder_video& ladder() {
  static ladder_video encoded(settings());
  return encoded;
}

std::string file(segment_number number, const std::string& name) {
  const auto files = ladder().segment(number)->files;
  return std::ranges::find(files, name, &publishing::encoder_file::name)->bytes;
}

std::string init(int rung) {
  return file(0, fmt::format("v{}_init.mp4", rung));
}

std::string base(int rung, segment_number number = 0) {
  return file(number, fmt::format("v{}_{}.m4s", rung, number));
}

/// One goal is stamped before segment 0, and one a second into it.
struct LadderCheck : ::testing::Test {
  static constexpr millis own_time_ms = 1799100002000;
  static constexpr combination chosen{0, 3, 0};

  struct answer {
    std::string descriptor;
    std::string video;
    combination choice = chosen;
    track_id requested = 0;
    std::optional<track_id> chosen_by_edge;
    json more_of_box = json::object();
  };

  LadderCheck() {
    tell_start(facts);
    match.info.set_name("final");
    *match.info.mutable_choices() = names.catalogue();
    feed_log log;
    const std::string goal = R"("type":"goal","team":"home","player":"h9")";
    wire::update update;
    *update.mutable_incident() = *log.event_sending(
        own_time_ms - 300'000, fmt::format(R"({{"seq":1,"time":{},{}}})", own_time_ms - 300'000, goal));
    facts.apply(update);
    match.add(own_time_ms - 300'000, goal);
    later = match;
    later.add(own_time_ms + 1000, goal);
    wire::segment segment;
    segment.set_own_time_ms(own_time_ms);
    segment.set_published_ms(kick_off_ms);
    ladder().describe(segment);
    log.segment_sending(segment);
    *update.mutable_segment() = log.segment_confirmed(0);
    facts.apply(update);
    start_afresh();
  }

  void start_afresh() {
    results = counters();
    checker.emplace(names, facts, results, "final", false, settings().ladder, true);
  }

  static answer rendered(const pixels::banded_match& from, std::optional<combination> choice, int rung = 0,
                         segment_number number = 0) {
    model::seal sealed = from.seal();
    sealed.set_number(0);
    const auto source = render::make_pixel_source(
        from.info, sealed, pixels::splicer(init(rung), base(rung, number)), {}, from.cache);
    const std::string bytes = pixels::join(choice ? source->render(*choice) : source->plain());
    const player::segment_parts parts = player::split_segment(bytes).value();
    return {std::string(parts.descriptor), std::string(parts.base), choice.value_or(chosen)};
  }

  [[nodiscard]] answer with_video(std::string video) const {
    return {rendered(match, chosen).descriptor, std::move(video)};
  }

  /// What was found, by reading and by decoding.
  std::string hand_in(const answer& given) {
    const auto [language, stats, sponsor, picture] = names.names(given.choice);
    json box{
        {"session", "S"},
        {"segment", 0},
        {"preferences", {{"version", 0}, {"language", language}, {"stats", stats}, {"sponsor", sponsor}}}};
    if (json::parse(given.descriptor)["plain"] == false) {
      box["receipt"] = "R";
    }
    box.update(given.more_of_box);
    const std::string bytes = testing::handmade_segment(util::dump(box), given.descriptor, "", given.video);
    player::delivery got{
        0, "http://s0-m0", kick_off_ms, kick_off_ms, kick_off_ms, {}, player::split_segment(bytes)};
    got.box = player::read_viewer_box(got.parts->viewer_json);
    got.track = given.chosen_by_edge;
    viewer_record& who = viewers.emplace_back(viewer_record{.session = "S", .node = 0});
    who.preferences.confirmed.push_back({.choice = given.choice});
    who.rendition = given.requested;
    checker->take(who, got);
    checker->check_some(never, true);
    for (const sampled_answer& each : checker->tracks().take_samples()) {
      ++decoded;
      if (const auto wrong = each.check(true)) {
        results.find(wrong->about, [&] { return wrong->detail; });
      }
    }
    return findings();
  }

  std::string commentary(int status, const std::string& bytes, millis taken_ms = 0) {
    start_afresh();
    checker->tracks().take_commentary(
        {"S", 0, 1, 0, status, digest_of_sound(bytes), kick_off_ms, kick_off_ms + taken_ms, bytes});
    checker->check_some(never, true);
    return broken(results);
  }

  [[nodiscard]] std::string findings() const {
    return results.violations() == 0 ? "none" : broken(results) + ": " + results.notes().back().text;
  }

  name_table names{small_cluster(), publishing::generate_catalogue(settings().match)};
  pixels::banded_match match;
  pixels::banded_match later;
  match_facts facts;
  counters results;
  std::deque<viewer_record> viewers;
  std::optional<response_checker> checker;
  int decoded = 0;
};

TEST_F(LadderCheck, PassesEveryLayerAndPlainAtEitherRung) {
  for (std::uint16_t stats = 0; stats < 7; ++stats) {
    start_afresh();
    const auto language = static_cast<std::uint16_t>(stats + 3);  // with Arabic, Chinese and Hindi
    EXPECT_EQ(hand_in(rendered(match, combination{language, stats, stats}, stats % 2)), "none");
  }
  EXPECT_EQ(hand_in(rendered(match, std::nullopt, 1)), "none");
  EXPECT_EQ(decoded, 8);
  EXPECT_EQ(results.total(count::other_rendition), 1);
}

TEST_F(LadderCheck, InABreakPassesOnlyTheViewersOwnAdAtItsOwnSecond) {
  const std::vector<marked_ad> files = encode_marked_ads(2);
  const std::string rung_init = init(1);
  const std::string sound_init = file(0, "a1_init.mp4");
  bool ruined = false;
  const auto ruin = [&ruined](std::string segment) {
    const std::string_view frame = media::samples_of(segment, 1).at(5);
    return ruined
               ? segment.replace(frame.data() - segment.data() + 5, frame.size() / 2, frame.size() / 2, 'U')
               : segment;
  };
  std::vector<std::shared_ptr<const ads::creative_media>> creatives;
  for (const marked_ad& each : std::span(files).first(2)) {
    creatives.push_back(std::make_shared<const ads::creative_media>(
        ads::prepare(
            each.file,
            {{{rung_init, "init", base(1), 0, true}, {sound_init, "sound", file(0, "a1_0.m4s"), 32000}},
             sound_init + file(0, "a1_0.m4s")},
            [] { return true; })
            .media));
  }
  const auto with_ad = [&](std::size_t creative, std::uint32_t slot, const json& box,
                           segment_number timed_as = 0) {
    start_afresh();
    answer made = rendered(match, std::nullopt, 1);
    made.video = ads::stitch(base(1, timed_as), {.init = rung_init,
                                                 .init_hash = "init",
                                                 .slot_s = 1,
                                                 .first_slot = slot,
                                                 .creatives = std::span(creatives).subspan(creative, 1)});
    made.video = ruin(made.video);
    made.requested = 1;
    made.more_of_box = box;
    return hand_in(made);
  };
  const json due{{"ads", {"ad-0"}}, {"receipt", "R"}};
  EXPECT_THAT(with_ad(0, 0, due), HasSubstr("ad-0 in place of the match"));

  wire::update update;
  update.mutable_ad_break()->set_duration_ms(2000);
  for (const marked_ad& each : files) {
    update.mutable_ad_break()->add_creatives_s(each.seconds);
  }
  facts.apply(update);
  EXPECT_EQ(with_ad(0, 0, due), "none");
  EXPECT_EQ(results.total(count::plain), 0);
  EXPECT_THAT(with_ad(1, 0, due), HasSubstr("second 0 of ad-1 in place of second 0 of ad-0"));
  EXPECT_THAT(with_ad(0, 1, due), HasSubstr("second 1 of ad-0 in place of second 0 of ad-0"));
  EXPECT_THAT(with_ad(0, 0, due, 1), HasSubstr("timing"));
  EXPECT_THAT(with_ad(0, 0, {{"ads", {"ad-1"}}}), HasSubstr("ad-1 in place of ad-0"));
  EXPECT_THAT(with_ad(0, 0, {{"ads", {"ad-0"}}}), HasSubstr("no receipt"));
  start_afresh();
  EXPECT_THAT(hand_in(rendered(match, chosen)), HasSubstr("the match in place of ad-0"));
  EXPECT_THAT(commentary(200, file(0, "a1_0.m4s")), StartsWith("bytes"));
  EXPECT_THAT(commentary(200, file(1, "a1_1.m4s")), StartsWith("bytes"));

  // Each of these is the first copy that its checker sees.
  const auto with_sound = [&](std::size_t creative, std::uint32_t slot) {
    return commentary(200, ruin(ads::stitch(file(0, "a1_0.m4s"),
                                            {.init = sound_init,
                                             .init_hash = "sound",
                                             .segment_start_s = 2,
                                             .slot_s = 1,
                                             .first_slot = slot,

                                             .creatives = std::span(creatives).subspan(creative, 1)})));
  };
  EXPECT_EQ(with_sound(0, 0), "none") << findings();
  EXPECT_EQ(with_sound(1, 0), "bytes 1");
  EXPECT_EQ(with_sound(0, 1), "bytes 1");
  ruined = true;
  EXPECT_EQ(with_sound(0, 0), "bytes 1");
  EXPECT_THAT(with_ad(0, 0, due), HasSubstr("does not decode"));
}

TEST_F(LadderCheck, PassesAnEncryptedAnswerOnlyUnderTheMatchsKey) {
  const media::cenc::cipher_key secret{"0123456789abcdef", "an IV, 16 bytes."};
  const match_key key(secret);
  const auto verdict_on = [&](const std::string& video) {
    start_afresh();
    checker->decrypt_with(key);
    return hand_in(with_video(video));
  };
  const std::string served_init = pixels::composite_init(init(0));
  const std::string clear = rendered(match, chosen).video;
  EXPECT_EQ(verdict_on(media::cenc::encrypt_segment(served_init, clear, secret)), "none");
  EXPECT_EQ(decoded, 1);
  EXPECT_THAT(verdict_on(clear), StartsWith("bytes 1"));
  EXPECT_THAT(verdict_on(media::cenc::encrypt_segment(served_init, clear, {secret.iv, secret.iv})),
              StartsWith("bytes 1"));
}

TEST_F(LadderCheck, CatchesAGoalThatIsInTheBandBeforeThePicture) {
  EXPECT_THAT(hand_in(with_video(rendered(later, chosen).video)), StartsWith("events 1: its score band"));
  start_afresh();
  EXPECT_THAT(hand_in(rendered(later, chosen)), HasSubstr("its feed_seq must be from 0 to 1"));
}

TEST_F(LadderCheck, CatchesOneWrongDigitAtTheLowestRung) {
  answer plain = rendered(match, std::nullopt, 1);
  plain.video = rendered(later, std::nullopt, 1).video;
  EXPECT_THAT(hand_in(plain), StartsWith("events 1: its score band"));
}

TEST_F(LadderCheck, CatchesAnotherViewersBands) {
  for (const auto& [other, band] :
       {std::pair{combination{1, 3, 0}, "stats"}, std::pair{combination{0, 4, 0}, "stats"},
        std::pair{combination{0, 3, 1}, "sponsor"}}) {
    start_afresh();
    EXPECT_THAT(hand_in(with_video(rendered(match, other, 1).video)),
                StartsWith(fmt::format("preferences 1: its {} band is not a drawing", band)));
  }
}

TEST_F(LadderCheck, CatchesAWrongBandWithoutDecodingIfAnotherViewerHadTheRightOne) {
  ASSERT_EQ(hand_in(rendered(match, combination{1, 2, 0})), "none");
  EXPECT_THAT(hand_in(with_video(rendered(match, combination{0, 3, 1}).video)),
              HasSubstr("its sponsor band differs from that of a viewer with the same choice"));
  EXPECT_EQ(decoded, 1);
}

TEST_F(LadderCheck, CatchesVideoThatIsNotWhatWasPublished) {
  std::string damaged = rendered(match, chosen).video;
  damaged[damaged.find("mdat") + 2000] ^= 1;
  // Segment 4 has the same pictures as segment 0, at another time.
  for (const std::string& video :
       {damaged, rendered(match, chosen, 0, 1).video, rendered(match, chosen, 0, 4).video,
        damaged.substr(0, damaged.size() / 2)}) {
    start_afresh();
    EXPECT_THAT(hand_in(with_video(video)), HasSubstr("not that of any published rendition"));
  }
  start_afresh();
  EXPECT_THAT(hand_in(with_video(base(0))), HasSubstr("lacks a band"));
}

TEST_F(LadderCheck, CatchesAHigherRenditionThanWasAskedFor) {
  answer higher = rendered(match, chosen);
  higher.requested = 1;
  EXPECT_THAT(hand_in(higher), HasSubstr("it is rendition 0 in place of 1"));
}

TEST_F(LadderCheck, SaysWhoSentAnotherRendition) {
  const auto causes = [&] {
    return std::pair<int, int>(results.total(count::lowered_by_edges),
                               results.total(count::filled_in_by_origins));
  };
  answer lower = rendered(match, chosen, 1);
  lower.chosen_by_edge = 1;
  EXPECT_EQ(hand_in(lower), "none");
  EXPECT_EQ(causes(), std::pair(1, 0));
  EXPECT_THAT(results.notes().back().text, HasSubstr("its edge chose rendition 1 in place of 0"));
  lower.chosen_by_edge = 0;
  EXPECT_EQ(hand_in(lower), "none");
  EXPECT_EQ(causes(), std::pair(1, 1));
  EXPECT_THAT(results.notes().back().text, HasSubstr("the origins filled it in"));
  EXPECT_EQ(hand_in(rendered(match, chosen)), "none");
  EXPECT_EQ(good_share(results, 0, 1), 1.0 / 3);

  answer higher = rendered(match, chosen, 0);
  higher.requested = 1;
  higher.chosen_by_edge = 0;
  EXPECT_THAT(hand_in(higher), StartsWith("bytes 1"));
}

TEST_F(LadderCheck, CatchesPicturesThatDoNotDecodeAsTheBaseDoes) {
  const answer right = rendered(match, chosen);
  const std::string served_init = pixels::composite_init(init(0));
  const std::uint64_t pictures = facts.segment(0)->renditions(0).pictures();
  const auto verdict = [&](const std::string& with_init, const std::string& video) {
    return check_pictures({with_init, video, right.descriptor, pictures}).value_or(violation{}).detail;
  };
  EXPECT_EQ(verdict(served_init, right.video), "");
  EXPECT_EQ(verdict(served_init, rendered(match, chosen, 0, 1).video),
            "its play does not decode as the base does");
  EXPECT_THAT(verdict(init(0), right.video), HasSubstr("no room for the bands"));
  std::string damaged = right.video;
  damaged.replace(damaged.size() - 3, 3, "\xff\xff\xff");  // the last picture's bands
  EXPECT_NE(verdict(served_init, damaged), "");
}

TEST_F(LadderCheck, JudgesTheBandsFromTheKeyFrameAlone) {
  const answer right = rendered(match, chosen);
  const std::string served_init = pixels::composite_init(init(0));
  EXPECT_FALSE(check_pictures({served_init, right.video, right.descriptor}));
  match.add(own_time_ms - 2000, R"("type":"goal","team":"away")");
  EXPECT_THAT(check_pictures({served_init, rendered(match, chosen).video, right.descriptor})
                  .value_or(violation{})
                  .detail,
              StartsWith("its score band is not a drawing"));
}

// The fixture's match has no tracking, so its layers only say that they have no data.
TEST_F(LadderCheck, PassesLiveFiguresAndABannerAndCatchesARadarThatIsAhead) {
  const auto track_to = [&](int x) {
    match.add(
        own_time_ms - 1000 + (100 * x),
        fmt::format(
            R"("type":"tracking","ball":{{"x":{0},"y":1}},"players":[{{"id":"h9","team":"home","x":{0},"y":2}}])",
            x));
  };
  const auto verdict = [&](const answer& described, const answer& drawn) {
    return check_pictures({pixels::composite_init(init(0)), drawn.video, described.descriptor,
                           facts.segment(0)->renditions(0).pictures()})
        .value_or(violation{})
        .detail;
  };
  track_to(0);
  track_to(1);
  for (std::uint16_t stats = 0; stats < 7; ++stats) {
    const answer live = rendered(match, combination{0, stats, 0});
    const json descriptor = json::parse(live.descriptor);
    ASSERT_FALSE(descriptor.contains("tracking"));
    EXPECT_EQ(verdict(live, live), "") << stats;
  }
  constexpr combination radar{0, 2, 0};
  const answer before = rendered(match, radar);
  ASSERT_EQ(json::parse(before.descriptor)["stats"], "radar");
  track_to(9);
  EXPECT_THAT(verdict(before, rendered(match, radar)), StartsWith("its stats band is not a drawing"));
  match.add(own_time_ms - 50, R"("type":"goal","team":"away")");
  const answer announced = rendered(match, radar);
  ASSERT_TRUE(json::parse(announced.descriptor).contains("banner"));
  EXPECT_EQ(verdict(announced, announced), "");
}

TEST_F(LadderCheck, CatchesAnInitThatIsNotThePublishedOneEvenIfAllGetIt) {
  const auto verdict_on = [&](track_id track, const std::string& bytes, const match_key* key = nullptr) {
    start_afresh();
    checker->tracks().take_init(track, bytes, key, 1);
    return broken(results);
  };
  const std::string right = pixels::composite_init(init(1));
  std::string ruined = right;
  ruined.replace(ruined.find("avcC") + 12, 8, 8, '\0');  // the start of its sequence parameters
  EXPECT_EQ(verdict_on(1, right), "none");
  for (const std::string& wrong :
       {ruined, init(1), pixels::composite_init(init(0)), std::string("rubbish")}) {
    EXPECT_EQ(verdict_on(1, wrong), "bytes 1");
  }
  EXPECT_EQ(verdict_on(3, file(0, "a1_init.mp4")), "none");
  EXPECT_EQ(verdict_on(3, right), "bytes 1");
  const match_key key({"0123456789abcdef", "an IV, 16 bytes."});
  EXPECT_EQ(verdict_on(1, key.protect(right), &key), "none");
  EXPECT_EQ(verdict_on(1, key.protect(ruined), &key), "bytes 1");
  EXPECT_EQ(verdict_on(1, right, &key), "bytes 1");
}

TEST_F(LadderCheck, CatchesACommentaryThatIsWrongMissingOrLate) {
  EXPECT_EQ(commentary(200, file(0, "a1_0.m4s")), "none");
  EXPECT_EQ(commentary(200, file(0, "a0_0.m4s")), "preferences 1");
  EXPECT_EQ(commentary(200, file(1, "a1_1.m4s")), "bytes 1");
  EXPECT_EQ(commentary(404, ""), "sequence 1");
  EXPECT_EQ(commentary(200, file(0, "a1_0.m4s"), 2301), "delay 1");
  EXPECT_EQ(commentary(0, "", 2301), "delay 1");
  EXPECT_EQ(commentary(0, "", 100), "none");
}

TEST_F(LadderCheck, AFaultAtAnOriginExcusesAnotherLanguageButNoGap) {
  wire::update update;
  *update.mutable_segment() = *facts.segment(0);
  update.mutable_segment()->set_disturbed(true);
  facts = {};
  facts.apply(update);
  ASSERT_TRUE(facts.segment(0)->disturbed());
  EXPECT_EQ(commentary(200, file(0, "a0_0.m4s")), "none");
  EXPECT_EQ(commentary(404, ""), "sequence 1");
}

TEST(LadderVideo, InPartsLoopsWithNoHoleInAnyTrack) {
  ladder_video multiplex(resized(settings(), {.parts = 4, .ladder = {"180:50"}}));
  for (segment_number number = 0; number < 9; ++number) {
    const media::fragments now = media::read_fragments(multiplex.segment(number)->bytes);
    const media::fragments next = media::read_fragments(multiplex.segment(number + 1)->bytes);
    EXPECT_EQ(now.last_sequence + 1, next.first_sequence);
    ASSERT_EQ(now.tracks.size(), 3U);
    for (std::size_t index = 0; index < now.tracks.size(); ++index) {
      EXPECT_EQ(now.tracks[index].decode_time + now.tracks[index].duration,
                next.tracks.at(index).decode_time);
    }
  }
}

TEST(LadderVideo, ExpectsThePictureToGoOnFromTheEndOfASegmentThatClosedShort) {
  ladder_video multiplex(resized(settings(), {.parts = 4, .ladder = {"180:50"}}));
  const std::string first = multiplex.segment(0)->bytes;
  const auto ticks = [](std::string_view bytes) {
    return static_cast<std::int64_t>(media::read_fragments(bytes).tracks.at(0).duration);
  };
  model::retiming moved;
  moved.set_track_id(1);
  moved.set_shift(ticks(media::split_parts(first, 4).front()) - ticks(first));
  wire::segment published;
  multiplex.describe(published, 1);
  for (const segment_number number : {1, 2}) {
    published.Clear();
    published.set_number(number);
    multiplex.describe(published);
    EXPECT_EQ(
        published.renditions(0).digest(),
        read_spliced(media::retime(multiplex.segment(number)->bytes, {&moved, 1}, 12'800))->base_digest);
  }
}

TEST(LadderVideo, LoopsWithNoHoleInAnyTrack) {
  for (const std::string track : {"v0", "v1", "a0", "a1"}) {
    const media::init_info info = media::read_init(file(0, track + "_init.mp4")).value();
    const auto timing = [&](segment_number number) {
      return media::read_segment(file(number, fmt::format("{}_{}.m4s", track, number)), info).value();
    };
    for (segment_number number = 0; number < 9; ++number) {
      EXPECT_EQ(timing(number).decode_time + timing(number).duration, timing(number + 1).decode_time)
          << track;
    }
  }
}

}  // namespace
}  // namespace touchline::rehearsal
