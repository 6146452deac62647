#include "ads/ad_client.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <zlib.h>

#include <map>
#include <set>

#include "support/fake_world.h"

namespace touchline::ads {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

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

std::string error_url(std::string_view name) {
  return fmt::format("<Error>https://t.example.com/{}?[ERRORCODE]</Error>", name);
}

std::string gzipped(std::string text) {
  z_stream stream{};
  deflateInit2(&stream, Z_DEFAULT_COMPRESSION, Z_DEFLATED, MAX_WBITS + 16, 8, Z_DEFAULT_STRATEGY);
  std::string packed(deflateBound(&stream, text.size()), '\0');
  stream.next_in = reinterpret_cast<Bytef*>(text.data());
  stream.avail_in = text.size();
  stream.next_out = reinterpret_cast<Bytef*>(packed.data());
  stream.avail_out = packed.size();
  deflate(&stream, Z_FINISH);
  packed.resize(stream.total_out);
  deflateEnd(&stream);
  return packed;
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

  /// The paths that trackers have been asked for, since the last call.
  std::multiset<std::string> tracked() {
    world.run_for(1000);
    std::multiset<std::string> paths;
    for (const std::string& url : std::exchange(fetched, {})) {
      if (url.starts_with("https://t.")) {
        paths.insert(url.substr(std::string_view("https://t.example.com/").size()));
      }
    }
    return paths;
  }

  testing::fake_world world{1};
  std::map<std::string, web_answer> web;
  std::vector<std::string> fetched;
  std::string last_headers;
  std::vector<vast_ad> offered;
  bool may_pass = false;
  std::shared_ptr<ad_viewer> viewer = std::make_shared<ad_viewer>();
  ad_client client{world[0], [this](const std::string& url, const std::string& headers, web_callback done) {
                     last_headers = headers;
                     fetched.push_back(url);
                     static_cast<util::scheduler&>(world[0]).after(
                         url.starts_with("https://silent.") ? 5000 : 10,
                         [this, url, done = std::move(done)] { done(web[url]); });
                   }};
};

TEST_F(AdClient, ThePodComesInOrderAndThenTheSpares) {
  serve("vast", in_line("spare") + in_line("second", "sequence='10'") + in_line("first", "sequence='9'"));
  EXPECT_THAT(ask(), ElementsAre("first", "second", "spare"));
  ASSERT_EQ(offered[0].listed.beacons_size(), 2);
  EXPECT_EQ(offered[0].listed.beacons(0).url(), "https://t.example.com/first");
  EXPECT_EQ(offered[0].listed.beacons(1).event(), 2);
  EXPECT_EQ(offered[0].listed.beacons(1).url(), "https://t.example.com/half?a=1&b=2");
}

TEST_F(AdClient, WrappersAddTheirBeaconsAndKeepTheirRules) {
  serve("vast", wrapper("one", "",
                        "<Impression>https://t.example.com/w</Impression><BlockedAdCategories>tea, "
                        "beer</BlockedAdCategories>") +
                    wrapper("/many", "allowMultipleAds='true' followAdditionalWrappers='0'"));
  serve("one", in_line("beer", "", "<Category>beer</Category>") + in_line("a") + in_line("b"));
  serve("many", in_line("c") + wrapper("one") + in_line("d"));
  EXPECT_THAT(ask(), ElementsAre("a", "c", "d"));
  EXPECT_EQ(offered[0].listed.beacons().rbegin()->url(), "https://t.example.com/w");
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
  EXPECT_EQ(offered[0].listed.beacons(0).url(), "https://t.example.com/[SESSION]");
  EXPECT_EQ(offered[0].listed.beacons(1).url(), "https://ads.example.com/seen?n=[CACHEBUSTING]");
}

TEST_F(AdClient, AWrapperOfVast3TakesAWholePodEvenBehindAByteOrderMark) {
  web[viewer->server.url()] = {
      200, "\xEF\xBB\xBF\r\n<?xml version='1.0'?><VAST version='3.0'>" + wrapper("pod") + "</VAST>"};
  serve("pod", in_line("a", "sequence='1'") + in_line("b", "sequence='2'"));
  EXPECT_THAT(ask(), ElementsAre("a", "b"));
}

TEST_F(AdClient, AnAnswerInGzipIsReadUpToTheUsualLimit) {
  const auto answer = [](std::size_t padding) {
    return gzipped("<VAST>" + in_line("a") + std::string(padding, ' ') + "</VAST>");
  };
  web[viewer->server.url()] = {200, answer(1'000'000), "", "gzip"};
  EXPECT_THAT(ask(), ElementsAre("a"));
  for (const web_answer& wrong : {web_answer{200, answer(1'100'000), "", "gzip"},
                                  {200, answer(0).substr(0, 50), "", "gzip"},
                                  {200, answer(0), "", "br"}}) {
    web[viewer->server.url()] = wrong;
    EXPECT_THAT(ask(), IsEmpty());
  }
}

TEST_F(AdClient, EveryRequestSaysWhoseDeviceItIsFor) {
  viewer->macros.device = {"2001:db8::1", "TV/1 (a; b)", "https://tv.example:8443", "fr", "com.example.app"};
  web["https://t.example.com/a"] = {302, "", "/b?[DEVICEIP]&[DEVICEUA]&[DOMAIN]"};
  client.send_beacon(viewer, "https://t.example.com/a");
  EXPECT_THAT(tracked(), UnorderedElementsAre("a", "b?2001%3Adb8%3A%3A1&TV%2F1%20%28a%3B%20b%29&tv.example"));
  EXPECT_EQ(last_headers,
            "X-Device-IP: 2001:db8::1\r\nX-Forwarded-For: 2001:db8::1\r\nX-Device-User-Agent: TV/1 (a; b)\r\n"
            "X-Device-Referer: https://tv.example:8443/\r\nX-Device-Accept-Language: fr\r\n"
            "X-Device-Requested-With: com.example.app\r\n");
  EXPECT_EQ(device().headers(), "");
}

TEST_F(AdClient, OnlyIabsMacrosAreMarkedAsUnknownAndNoneMakesAUrlHuge) {
  EXPECT_EQ(with_macros("[IFA],[DEVICEIP],[SERVERSIDE],[[BREAK]],[OTHER],[IFA", {}),
            "-1,-1,2,[0],[OTHER],[IFA");
  const std::string transaction = with_macros("[TRANSACTIONID]", {.session = "a"});
  EXPECT_THAT(transaction, ::testing::MatchesRegex("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"));
  EXPECT_EQ(with_macros("[TRANSACTIONID]", {.session = "a", .now_ms = 5}), transaction);
  EXPECT_NE(with_macros("[TRANSACTIONID]", {.session = "a", .break_number = 1}), transaction);
  const std::string many = fmt::to_string(fmt::join(std::vector<std::string>(10'000, "[DEVICEUA]"), ""));
  EXPECT_LT(with_macros(many, {.device = {.user_agent = std::string(512, 'x')}}).size(), many.size());
}

TEST_F(AdClient, AFailureIsReportedToEveryWrapperThatLedToIt) {
  serve("vast",
        wrapper("middle", "", error_url("outer") + "<BlockedAdCategories>beer</BlockedAdCategories>"));
  serve("middle", wrapper("last?[BLOCKEDADCATEGORIES]", "", error_url("middle")));
  const auto document = [](const std::string& body) { return web_answer{200, "<VAST>" + body + "</VAST>"}; };
  const std::string own = error_url("own");
  const std::string companion = "<Ad id='a'><InLine>" + own +
                                "<Creatives><Creative><Linear/></Creative><Creative><CompanionAds "
                                "required='any'/></Creative></Creatives></InLine></Ad>";
  for (const auto& [answer, code, has_own] : std::vector<std::tuple<web_answer, std::string, bool>>{
           {{}, "301", false},
           {{404}, "301", false},
           {{200, "<VAST"}, "100", false},
           {{204}, "303", false},
           {{302, "", "https://example.org/"}, "300", false},
           {document(own), "303", true},
           {document(in_line("a", "", own + "<Category>beer</Category>")), "205", true},
           {document("<Ad><InLine>" + own + "</InLine></Ad>"), "201", true},
           {document(companion), "602", true}}) {
    web["https://ads.example.com/last?beer"] = answer;
    std::multiset<std::string> wanted{"outer?" + code, "middle?" + code};
    if (has_own) {
      wanted.insert("own?" + code);
    }
    for (const std::string& path : wanted) {
      web["https://t.example.com/" + path] = {204};
    }
    EXPECT_THAT(ask(), IsEmpty());
    EXPECT_EQ(tracked(), wanted);
  }
  serve("vast", wrapper("vast", "", error_url("loop")));
  EXPECT_THAT(ask(), IsEmpty());
  EXPECT_EQ(tracked().count("loop?302"), 6);
}

TEST_F(AdClient, EachTrackerIsSentWithTheFirstEventThatIsNotBeforeIt) {
  const auto tracking = [](std::string_view name, std::string_view event, std::string_view offset = "") {
    return fmt::format("<Tracking event='{}' offset='{}'>https://t.example.com/{}</Tracking>", event, offset,
                       name);
  };
  serve("vast",
        "<Ad id='a' sequence='3'><InLine><AdServingId>s/1</AdServingId><Impression>about:blank</Impression>" +
            error_url("e") +
            "<ViewableImpression><Viewable>https://t.example.com/seen</Viewable>"
            "<ViewUndetermined>https://t.example.com/unsure</ViewUndetermined></ViewableImpression>"
            "<AdVerifications><Verification><TrackingEvents>" +
            tracking("script?[REASON]", "verificationNotExecuted") +
            "</TrackingEvents></Verification></AdVerifications><Creatives><Creative>"
            "<UniversalAdId idRegistry='ad-id.org'>X1</UniversalAdId><Linear>"
            "<MediaFiles><InteractiveCreativeFile/></MediaFiles><TrackingEvents>" +
            tracking("view?[ADSERVINGID]/[UNIVERSALADID]/[PODSEQUENCE]", "creativeView") +
            tracking("loaded", "loaded") + tracking("5s", "progress", "00:00:05") +
            tracking("5.5s?[ADPLAYHEAD]", "progress", "00:00:05.500") + tracking("60", "progress", "60%") +
            tracking("21s", "progress", "00:00:21") + tracking("soon", "progress", "soon") +
            tracking("unused", "notUsed") +
            "</TrackingEvents></Linear></Creative></Creatives></InLine></Ad>");
  ASSERT_THAT(ask(), ElementsAre("X1"));
  const auto sent_for = [this](std::size_t event) {
    client.report_play(viewer, offered[0].listed, event, event + 1, 20'000);
    std::multiset<std::string> paths = tracked();
    world.run_for(60'000);  // for the retries
    fetched.clear();
    return paths;
  };
  EXPECT_THAT(sent_for(0),
              UnorderedElementsAre("unsure", "script?2", "view?s%2F1/ad-id.org%20X1/3", "loaded", "e?409"));
  EXPECT_THAT(sent_for(1), ElementsAre("5s"));
  EXPECT_THAT(sent_for(2), ElementsAre("5.5s?00%3A00%3A10.000"));
  EXPECT_THAT(sent_for(3), ElementsAre("60"));
  EXPECT_THAT(sent_for(4), IsEmpty());
}

TEST_F(AdClient, ALongWrapperIsNotCopiedWithoutBound) {
  serve("vast", wrapper("many", "allowMultipleAds='1'",
                        "<Impression>https://t.example.com/" + std::string(500'000, 'x') + "</Impression>"));
  serve("many", fmt::to_string(fmt::join(std::vector<std::string>(1000, in_line("a")), "")));
  EXPECT_THAT(ask().size(), ::testing::AllOf(::testing::Gt(0), ::testing::Lt(9)));
}

}  // namespace
}  // namespace touchline::ads
