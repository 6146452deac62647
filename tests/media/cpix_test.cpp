#include "media/cenc/cpix.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "media/box_writer.h"
#include "media/cenc/drm_systems.h"
#include "media/unsupported.h"
#include "media/xml.h"

namespace touchline::media::cenc {
namespace {

using ::testing::HasSubstr;

cpix_question question(std::vector<std::string> systems = {}) {
  return {"a \"cup\" <final>", "the id of a key.", "an IV, 16 bytes.", std::move(systems), 7};
}

std::string pssh(const drm_system& system, std::string_view data) {
  std::string out;
  append_box(out, "pssh", [&] {
    append_number(out, 0, 4);
    out += from_uuid(system.uuid);
    append_number(out, data.size(), 4);
    out += data;
  });
  return out;
}

std::string element(const drm_system& system, const char* name, const std::string& bytes) {
  return fmt::format(R"(<c:DRMSystem kid="{0}" systemId="{1}"><c:{2}>{3}</c:{2}></c:DRMSystem>)",
                     to_uuid(question().key_id), system.uuid, name, absl::Base64Escape(bytes));
}

std::string answer(const std::string& systems) {
  return fmt::format(
      R"(<c:CPIX xmlns:c="urn:dashif:org:cpix" xmlns:p="urn:ietf:params:xml:ns:keyprov:pskc"><c:ContentKeyList>
      <c:ContentKey kid="{}" commonEncryptionScheme="cbcs"><c:Data><p:Secret><p:PlainValue>
        MDEyMzQ1Njc4
        OWFiY2RlZg==
      </p:PlainValue></p:Secret></c:Data></c:ContentKey></c:ContentKeyList><c:DRMSystemList>{}</c:DRMSystemList></c:CPIX>)",
      to_uuid(question().key_id), systems);
}

std::string refusal_of(const std::string& text, const cpix_question& asked = question()) {
  try {
    read_cpix(text, asked);
    return "";
  } catch (const unsupported& cause) {
    return cause.what();
  }
}

TEST(Cpix, AsksAboutTheThreeSystemsUnlessSomeAreListed) {
  const xml::document asked = xml::parse(write_cpix(question()));
  xmlNode* root = xmlDocGetRootElement(asked.get());
  EXPECT_EQ(xml::attribute(root, "contentId"), question().content_id);
  EXPECT_EQ(xml::children(xml::last_child(root, "DRMSystemList"), "DRMSystem").size(), 3);
  EXPECT_EQ(xml::attribute(xml::last_child(xml::last_child(root, "ContentKeyPeriodList"), "ContentKeyPeriod"),
                           "index"),
            "7");
  EXPECT_THAT(write_cpix(question({"fairplay"})),
              ::testing::AllOf(HasSubstr(fairplay.uuid), Not(HasSubstr(widevine.uuid))));
}

TEST(Cpix, GivesTheKeyAndEachSystemsTag) {
  const cpix_answer got = read_cpix(
      answer(element(widevine, "PSSH", pssh(widevine, "w")) +
             element(playready, "PSSH", pssh(playready, "object")) +
             element(fairplay, "HLSSignalingData",
                     "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"skd://a,b\",KEYFORMAT=\"x\"\r\n#EXT-X-ENDLIST")),
      question());
  EXPECT_EQ(got.key, "0123456789abcdef");
  EXPECT_EQ(got.described.iv(), question().iv);
  std::vector<std::string> tags;
  for (const model::drm_signal& signal : got.described.signals()) {
    tags.push_back(signal.key_format() + " " + signal.uri());
  }
  EXPECT_THAT(tags,
              ::testing::ElementsAre("urn:uuid:edef8ba9-79d6-4ace-a3c8-27dcd51d21ed data:text/plain;base64," +
                                         absl::Base64Escape(pssh(widevine, "w")),
                                     "com.microsoft.playready data:text/plain;charset=UTF-16;base64,b2JqZWN0",
                                     "com.apple.streamingkeydelivery skd://a,b"));
}

TEST(Cpix, TakesTheServicesOwnIdAndShortIv) {
  cpix_question asked = question();
  asked.key_id = "another key's id";
  const cpix_answer got =
      read_cpix(absl::StrReplaceAll(answer(element(clear_key, "PSSH", "")),
                                    {{"commonEnc", R"(explicitIV="MzQ1Njc4OTA=" commonEnc)"}}),
                asked);
  EXPECT_EQ(got.described.id(), question().key_id);
  EXPECT_EQ(got.described.iv(), "34567890" + std::string(8, '\0'));
}

TEST(Cpix, RefusesWhatPlayersCouldNotUse) {
  const std::string good = answer(element(widevine, "PSSH", pssh(widevine, "w")));
  EXPECT_EQ(refusal_of(good), "");
  EXPECT_THAT(refusal_of(good, question({"widevine", "fairplay"})), HasSubstr("no signalling for fairplay"));
  EXPECT_THAT(refusal_of(absl::StrReplaceAll(good, {{"cbcs", "cenc"}})), HasSubstr("another scheme"));
  EXPECT_THAT(refusal_of(absl::StrReplaceAll(good, {{"PlainValue", "EncryptedValue"}})),
              HasSubstr("EncryptedValue"));
  EXPECT_THAT(refusal_of(write_cpix(question())), HasSubstr("no PlainValue"));
  EXPECT_THAT(refusal_of(answer("")), HasSubstr("no DRM system"));
  EXPECT_THAT(refusal_of(answer(element(widevine, "PSSH", pssh(playready, "w")))), HasSubstr("pssh box"));
  EXPECT_THAT(refusal_of(answer(element(fairplay, "URIExtXKey", "skd://a\"\n#EXT-X-ENDLIST"))),
              HasSubstr("cannot hold"));
  EXPECT_THAT(refusal_of("<html>Sign in</html>"), HasSubstr("not a CPIX"));
  EXPECT_THAT(refusal_of(""), HasSubstr("not a CPIX"));
}

}  // namespace
}  // namespace touchline::media::cenc
