#include "ads/ad_client.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <map>

#include "support/fake_world.h"

namespace touchline::ads {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

std::string in_line(std::string_view id, std::string_view attributes = "", std::string_view more = "") {
  return fmt::format(
      R"(<Ad id="{0}" {1}><InLine>{2}<Impression> <![CDATA[https://t.example.com/{0}]]> </Impression>
      <Creatives><Creative><CompanionAds/></Creative><Creative><Linear><TrackingEvents>
      <Tracking event="pause">https://t.example.com/pause</Tracking>
      <Tracking event="midpoint">https://t.example.com/half?a=1&amp;b=2</Tracking>
      </TrackingEvents></Linear></Creative></Creatives></InLine></Ad>)",
      id, attributes, more);
}

std::string wrapper(std::string_view url, std::string_view attributes = "", std::string_view more = "") {
  return fmt::format("<Ad><Wrapper {}>{}<VASTAdTagURI>{}</VASTAdTagURI></Wrapper></Ad>", attributes, more,
                     url);
}

class AdClient : public ::testing::Test {
 protected:
  AdClient() {
    viewer->server.set_url("https://ads.example.com/vast");
    viewer->server.add_hosts("*.example.com");
  }

  void serve(const std::string& path, const std::string& ads) {
    web["https://ads.example.com/" + path] = {
        200, "\n<?xml version='1.0'?><VAST xmlns='http://www.iab.com/VAST'>" + ads + "</VAST>"};
  }

  std::vector<std::string> ask() {
    std::optional<std::vector<std::string>> ids;
    client.ask(viewer, [&](ad_client::offer found) {
      may_pass = found.may_pass;
      ids.emplace();
      for (const vast_ad& ad : offered = std::move(found.ads)) {
        ids->push_back(ad.ids.at(0));
      }
    });
    world.run_for(1000);
    return ids.value();
  }

  testing::fake_world world{1};
  std::map<std::string, web_answer> web;
  std::vector<std::string> fetched;
  std::vector<vast_ad> offered;
  bool may_pass = false;
  std::shared_ptr<ad_viewer> viewer = std::make_shared<ad_viewer>();
  ad_client client{world[0],
                   [this](const std::string& url, const std::string& /*headers*/, web_callback done) {
                     fetched.push_back(url);
                     static_cast<util::scheduler&>(world[0]).after(
                         url.starts_with("https://silent.") ? 5000 : 10,
                         [this, url, done = std::move(done)] { done(web[url]); });
                   }};
};

TEST_F(AdClient, ThePodComesInOrderAndThenTheSpares) {
  serve("vast", in_line("spare") + in_line("second", "sequence='10'") + in_line("first", "sequence='9'"));
  EXPECT_THAT(ask(), ElementsAre("first", "second", "spare"));
  ASSERT_EQ(offered[0].beacons.size(), 2);
  EXPECT_EQ(offered[0].beacons[0].url(), "https://t.example.com/first");
  EXPECT_EQ(offered[0].beacons[1].event(), 2);
  EXPECT_EQ(offered[0].beacons[1].url(), "https://t.example.com/half?a=1&b=2");
}

TEST_F(AdClient, WrappersAddTheirBeaconsAndKeepTheirRules) {
  serve("vast", wrapper("one", "",
                        "<Impression>https://t.example.com/w</Impression><BlockedAdCategories>tea, "
                        "beer</BlockedAdCategories>") +
                    wrapper("/many", "allowMultipleAds='true' followAdditionalWrappers='0'"));
  serve("one", in_line("beer", "", "<Category>beer</Category>") + in_line("a") + in_line("b"));
  serve("many", in_line("c") + wrapper("one") + in_line("d"));
  EXPECT_THAT(ask(), ElementsAre("a", "c", "d"));
  EXPECT_EQ(offered[0].beacons.back().url(), "https://t.example.com/w");
}

TEST_F(AdClient, LoopsAndBrokenServersGiveNoAds) {
  serve("vast", wrapper("vast") + wrapper("vast") + wrapper("vast"));
  EXPECT_THAT(ask(), IsEmpty());
  EXPECT_LE(fetched.size(), 32);
  for (const web_answer& answer :
       {web_answer{},
        {500},
        {200, "<html>"},
        {302, "", "vast"},
        {200, "<!DOCTYPE VAST [<!ENTITY a 'b'>]><VAST>" + in_line("a") + "</VAST>"}}) {
    web[viewer->server.url()] = answer;
    EXPECT_THAT(ask(), IsEmpty());
  }
}

TEST_F(AdClient, NoOtherHostIsEverFetchedFrom) {
  for (const char* other :
       {"https://example.org/", "https://notexample.com/", "https://a.example.com@example.org/",
        "https://example.org#.example.com", "https://example.org:80.example.com/",
        "https://a.example.com:8100/", "//example.org/", "file:///a.example.com"}) {
    fetched.clear();
    serve("vast", wrapper(other) + wrapper("moved"));
    web["https://ads.example.com/moved"] = {302, "", other};
    client.send_beacon(viewer, other);
    EXPECT_THAT(ask(), IsEmpty());
    EXPECT_THAT(fetched, ElementsAre("https://ads.example.com/vast", "https://ads.example.com/moved"))
        << other;
  }
}

TEST_F(AdClient, ABeaconIsRepeatedUntilItArrivesButNotForEver) {
  viewer->macros.now_ms = 1500;
  const std::string sent = "https://t.example.com/a%0D%0Ab?at=1970-01-01T00%3A00%3A01.500Z";
  client.send_beacon(viewer, "https://t.example.com/a\r\nb?at=[TIMESTAMP]");
  client.send_beacon(viewer, "https://t.example.com/down");
  world.run_for(7000);
  web[sent] = {204};
  world.run_for(100'000);
  EXPECT_EQ(std::ranges::count(fetched, sent), 3);
  EXPECT_EQ(fetched.size(), 3 + 6);
}

TEST_F(AdClient, AMacrosBracketsMayBeEscaped) {
  EXPECT_EQ(with_macros("/?a=%5BBREAK%5D&b=%5bBREAK%5d&c=%5BOTHER%5D", {.break_number = 7}),
            "/?a=7&b=7&c=%5BOTHER%5D");
}

TEST_F(AdClient, ASilentTrackerHoldsUpNoOtherAndLosesOnlyItsOwnBeacons) {
  web["https://t.example.com/"] = {204};
  for (int index = 0; index < 101'000; ++index) {
    client.send_beacon(viewer, "https://silent.example.com/");
  }
  for (int index = 0; index < 1000; ++index) {
    client.send_beacon(viewer, "https://t.example.com/");
  }
  world.run_for(1000);
  EXPECT_EQ(std::ranges::count(fetched, "https://t.example.com/"), 1000);
}

TEST_F(AdClient, OnlyABusyOrSilentServerIsWorthAskingAgain) {
  for (const int status : {0, 204, 404, 429, 503}) {
    web[viewer->server.url()] = {status};
    EXPECT_THAT(ask(), IsEmpty());
    EXPECT_EQ(may_pass, status != 204 && status != 404) << status;
  }
}

TEST_F(AdClient, RelativeUrlsAreThoseOfTheirDocumentAndKeepTheirQueries) {
  web[viewer->server.url()] = {302, "", "v2/vast?sizes=1|2"};
  serve("v2/vast?sizes=1|2", in_line("a", "",
                                     "<Impression>//t.example.com/[SESSION]</Impression>"
                                     "<Impression>../seen?n=[CACHEBUSTING]</Impression>"));
  ASSERT_THAT(ask(), ElementsAre("a"));
  EXPECT_EQ(offered[0].beacons[0].url(), "https://t.example.com/[SESSION]");
  EXPECT_EQ(offered[0].beacons[1].url(), "https://ads.example.com/seen?n=[CACHEBUSTING]");
}

TEST_F(AdClient, AWrapperOfVast3TakesAWholePodEvenBehindAByteOrderMark) {
  web[viewer->server.url()] = {
      200, "\xEF\xBB\xBF\r\n<?xml version='1.0'?><VAST version='3.0'>" + wrapper("pod") + "</VAST>"};
  serve("pod", in_line("a", "sequence='1'") + in_line("b", "sequence='2'"));
  EXPECT_THAT(ask(), ElementsAre("a", "b"));
}

}  // namespace
}  // namespace touchline::ads
