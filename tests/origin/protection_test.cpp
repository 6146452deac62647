#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <regex>

#include "cluster/key_wrap.h"
#include "overlay/input/catalogue.h"
#include "support/ffmpeg.h"
#include "three_origins.h"

namespace touchline::origin {
namespace {

using ::testing::HasSubstr;

overlay::parsed_catalogue catalogue(std::string_view protection) {
  return overlay::parse_catalogue(fmt::format(
      R"({{"languages":["en"],"stats":["score"],"sponsors":["a"],"protection":{}}})", protection));
}

const testing::hls_output& video() {
  static const auto made =
      testing::encode_hls("-f lavfi -i testsrc=s=64x64:r=2:d=60 -c:v libx264 -pix_fmt yuv420p");
  return made;
}

class Protection : public ::testing::Test {
 protected:
  static constexpr std::string_view with_service =
      R"({"scheme":"cbcs","rotate_s":8,"cpix_url":"https://keys.example/v2"})";

  Protection() {
    // Each key is its own id, backwards.
    rig.key_service = [this](const std::string& /*url*/, const std::string& asked) {
      ++requests;
      if (!service_is_up) {
        throw std::runtime_error("Connection refused");
      }
      std::smatch id;
      std::regex_search(asked, id, std::regex(R"(kid="([^"]*))"));
      const std::string bytes = util::from_hex(std::regex_replace(id.str(1), std::regex("-"), "")).value();
      return fmt::format(
          R"(<CPIX><ContentKeyList><ContentKey kid="{0}"><Data><Secret><PlainValue>{1}</PlainValue></Secret></Data>
          </ContentKey></ContentKeyList><DRMSystemList><DRMSystem kid="{0}" systemId="1077efec-c0b2-4d02-ace3-3c1e52e2fb4b"/>
          </DRMSystemList></CPIX>)",
          id.str(1), absl::Base64Escape(std::string(bytes.rbegin(), bytes.rend())));
    };
  }

  publish_result create(std::string_view protection) {
    return rig.ask(0, create_match(rig.at(0), "cup", catalogue(protection).choices));
  }
  void begin(std::string_view protection) {
    ASSERT_EQ(create(protection).status, 201);
    ASSERT_EQ(rig.ask(0, put_init(rig.at(0), "cup", video().init)).status, 201);
  }
  /// A letter for each segment's key, in the order in which keys were first used.
  std::string publish(int count, bool round_robin = false) {
    std::string letters;
    for (; count > 0; --count, ++next) {
      const node_id origin = round_robin ? next % 3 : 0;
      const millis sent_ms = rig.wall_ms();
      EXPECT_EQ(put(origin, next, video().segments.at(next)).status, 201);
      EXPECT_LT(rig.wall_ms() - sent_ms, 200) << "video must not wait for a key";
      rig.world.run_for(2000);
      const model::content_key key = keys_of(2, next).current();
      EXPECT_TRUE(cluster::unwrap_key(rig.secrets, key.wrapped()));
      letters += names.try_emplace(key.id(), 'A' + names.size()).first->second;
    }
    return letters;
  }

  [[nodiscard]] model::key_schedule keys_of(node_id origin, segment_number number) {
    return rig.feed(origin).find(rig.feed(origin).match("cup")->id(), number)->keys();
  }
  publish_result put(node_id origin, segment_number number, const std::string& bytes) {
    return rig.ask(origin, put_segment(rig.at(origin), "cup", number, rig.wall_ms() - 2000, bytes));
  }

  three_origins rig;
  segment_number next = 0;
  std::map<std::string, char> names;
  bool service_is_up = true;
  int requests = 0;
};

TEST_F(Protection, IsRefusedUntilEveryNodeHasIt) {
  rig.keys_refusal = {409, "s1-m0 is old."};
  EXPECT_EQ(create(R"({"scheme":"cbcs"})").text, "s1-m0 is old.");
  model::catalogue clear;
  clear.add_sponsors("aurora");
  EXPECT_EQ(rig.ask(0, create_match(rig.at(0), "clear", clear)).status, 201);

  rig.keys_refusal = {503, "s1-m0 has not reported."};
  EXPECT_EQ(create(R"({"scheme":"cbcs"})").text, "s1-m0 has not reported.");
  const auto waiting = rig.send(0, create_match(rig.at(0), "cup", catalogue(R"({"scheme":"cbcs"})").choices));
  rig.world.run_for(1000);
  rig.keys_refusal = {};
  EXPECT_EQ(rig.await(waiting).status, 201);
}

TEST_F(Protection, RotatesByTheVideoWhicheverOriginSealsAndAnnouncesEachKeyFirst) {
  begin(R"({"scheme":"cbcs","rotate_s":5})");
  EXPECT_EQ(publish(10, true), "AAABBBCCCD");
  EXPECT_EQ(keys_of(0, 0).next().id(), keys_of(1, 3).current().id());
  EXPECT_EQ(requests, 0);
}

TEST_F(Protection, KeepsOneKeyUnlessItsWrappingKeyIsLost) {
  begin(R"({"scheme":"cbcs"})");
  EXPECT_EQ(publish(2), "AA");
  rig.secrets.wrapping_keys.insert(rig.secrets.wrapping_keys.begin(), std::string(32, 'n'));
  EXPECT_EQ(publish(2), "AA");
  rig.secrets.wrapping_keys.resize(1);
  EXPECT_EQ(publish(2), "BB");
}

TEST_F(Protection, RefusesVideoThatEdgesCouldNotEncrypt) {
  ASSERT_EQ(create(R"({"scheme":"cbcs"})").status, 201);
  EXPECT_EQ(put(0, 0, video().segments.at(0)).status, 422);
  EXPECT_EQ(rig.ask(0, put_init(rig.at(0), "cup", "any bytes")).status, 422);
  ASSERT_EQ(rig.ask(0, put_init(rig.at(0), "cup", video().init)).status, 201);
  EXPECT_THAT(put(0, 0, "any bytes").text, HasSubstr("cannot be encrypted"));
}

TEST_F(Protection, AsksItsServiceOnceForEachKey) {
  begin(with_service);
  EXPECT_EQ(publish(12), "AAAABBBBCCCC");
  EXPECT_EQ(requests, 4);
  const model::content_key key = keys_of(0, 5).current();
  EXPECT_EQ(cluster::unwrap_key(rig.secrets, key.wrapped()), std::string(key.id().rbegin(), key.id().rend()));
}

TEST_F(Protection, NeverGoesBackToAKeyThatAnotherOriginStillHolds) {
  begin(with_service);
  const std::string letters = publish(30, true);
  EXPECT_TRUE(std::ranges::is_sorted(letters)) << letters;
  EXPECT_GE(letters.back(), 'E') << letters;
}

TEST_F(Protection, KeepsTheOldKeyWhileItsServiceHangsAndThenGivesNoticeOfTheNext) {
  begin(with_service);
  service_is_up = false;
  rig.key_service_ms = 3000;
  EXPECT_EQ(publish(12), "AAAAAAAAAAAA");
  EXPECT_LE(requests, 4);
  service_is_up = true;
  rig.key_service_ms = 50;
  EXPECT_EQ(publish(6), "AAABBB");
}

TEST_F(Protection, IsNotCreatedWithoutAKeyButCanBeConfirmedWithoutItsService) {
  service_is_up = false;
  const publish_result refusal = create(with_service);
  EXPECT_EQ(refusal.status, 502);
  EXPECT_THAT(refusal.text, HasSubstr("Connection refused"));
  service_is_up = true;
  EXPECT_EQ(create(with_service).status, 201);
  service_is_up = false;
  EXPECT_EQ(create(with_service).status, 200);
  EXPECT_EQ(create(R"({"scheme":"cbcs","rotate_s":8,"cpix_url":"https://other.example/"})").status, 409);
}

TEST(ProtectionInACatalogue, IsCheckedAndKeepsItsServiceFromMembers) {
  for (const char* wrong :
       {"true", "{}", R"({"scheme":"cenc"})", R"({"scheme":"cbcs","rotate":5})",
        R"({"scheme":"cbcs","rotate_s":0})", R"({"scheme":"cbcs","drm_systems":["widevine"]})",
        R"({"scheme":"cbcs","cpix_url":""})", R"({"scheme":"cbcs","cpix_url":"http://keys.example/"})",
        R"({"scheme":"cbcs","cpix_url":"http://127.0.0.1.example/"})",
        R"({"scheme":"cbcs","cpix_url":"https://me:secret@keys.example/"})",
        R"({"scheme":"cbcs","cpix_url":"file:///keys"})",
        R"({"scheme":"cbcs","cpix_url":"https://keys.example/","drm_systems":["widevine","other"]})"}) {
    EXPECT_NE(catalogue(wrong).error, "") << wrong;
  }
  const auto parsed = catalogue(R"({"scheme":"cbcs","cpix_url":"http://127.0.0.1:9/?token=secret"})");
  ASSERT_EQ(parsed.error, "");
  EXPECT_THAT(overlay::catalogue_json(parsed.choices),
              ::testing::AllOf(HasSubstr("cbcs"), Not(HasSubstr("secret"))));
  EXPECT_EQ(overlay::parse_catalogue(overlay::catalogue_json(parsed.choices)).error, "")
      << "`ingest` reads it";
}

}  // namespace
}  // namespace touchline::origin
