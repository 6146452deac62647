#include <gmock/gmock.h>

#include "build_paths.h"
#include "media/fmp4.h"
#include "pixels/real_video.h"
#include "support/program.h"
#include "support/running_cluster.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;

constexpr std::string_view catalogue =
    R"({"languages":["en"],"stats":["score"],"sponsors":["aurora"],"compositor":"pixels"})";

TEST(pixels, only_video_that_takes_bands_is_sealed_and_edges_serve_the_composite) {
  const running_cluster cluster(1, 2);
  const auto put = [&](const std::string& path, std::string_view bytes) {
    return cluster.ask_origins("PUT", "/v1/matches/" + path, cluster.file().publisher_token, bytes,
                               fmt::format("Touchline-Time: {}\r\n", wall_ms()));
  };
  const auto expect_refusal = [&](const std::string& path, std::string_view bytes) {
    const answer got = put(path, bytes);
    EXPECT_EQ(got.status, 422) << path;
    EXPECT_THAT(got.body, HasSubstr("touchline ingest")) << path;
  };
  const hls_output ordinary = encode_hls(pixels::moving_picture(25, 2) + " -c:v libx264");
  const hls_output base = encode_hls(pixels::moving_picture(25, 2) + " " + pixels::base_arguments(360));
  for (const auto& [match, init, segment] : {std::array<std::string, 3>{"numbered", "/init", "/segments/0"},
                                             {"uploaded", "/hls/init.mp4", "/hls/0.m4s"}}) {
    cluster.create_match(match, catalogue);
    expect_refusal(match + init, ordinary.init);
    expect_refusal(match + segment, ordinary.segments.at(0));
    ASSERT_EQ(put(match + init, base.init).status, 201);
    expect_refusal(match + segment, ordinary.segments.at(0));
    const std::string sponsor = "/v1/matches/" + match + "/sponsors/aurora/logo";
    const char* logo =
        R"(<svg xmlns="http://www.w3.org/2000/svg" width="9" height="9"><rect width="9" height="9" fill="red"/></svg>)";
    ASSERT_EQ(cluster.ask_origins("PUT", sponsor, cluster.file().operator_token, logo).status / 100, 2);
    ASSERT_EQ(put(match + segment, base.segments.at(0)).status, 201);

    const std::string session = cluster.join("s0-m1", match)["urls"][0];
    answer got;
    // Plain, which has no receipt, if the fonts took too long to load.
    ASSERT_TRUE(
        eventually([&] { return !receipt_in((got = http("GET", session + "/0.m4s")).body).empty(); }));
    const std::string stream = http("GET", session + "/init.mp4").body + got.body;
    EXPECT_TRUE(pixels::samples_in(stream, "640:288:0:0") ==
                pixels::samples_in(base.init + base.segments.at(0), "640:288:0:0"));
    EXPECT_NEAR(static_cast<unsigned char>(pixels::samples_in(stream, "2:2:538:336").at(5)), 240, 6)
        << "the logo's Cr";
    const std::string master = http("GET", session + "/master.m3u8").body;
    EXPECT_THAT(master, HasSubstr("RESOLUTION=640x360"));
    EXPECT_GE(std::stoul(master.substr(master.find("BANDWIDTH=") + 10)), got.body.size() * 8 / 2);
  }
}

/// One viewer of four segments.
struct delivered_pixels : ::testing::Test {
  void start(std::string_view choices) {
    cluster.create_match("final", choices);
    const hls_output base = encode_hls(pixels::moving_picture(25, 8) + " " + pixels::base_arguments(360));
    const auto put = [&](const std::string& path, std::string_view bytes) {
      return cluster
          .ask_origins("PUT", "/v1/matches/final" + path, cluster.file().publisher_token, bytes,
                       fmt::format("Touchline-Time: {}\r\n", wall_ms()))
          .status;
    };
    ASSERT_EQ(put("/init", base.init), 201);
    for (int number = 0; number < 4; ++number) {
      ASSERT_EQ(put(fmt::format("/segments/{}", number), base.segments.at(number)), 201);
    }
    cluster.join("s0-m0", "final")["urls"].get_to(urls);
  }
  std::string fetch(std::size_t url, int number) {
    std::string receipt;
    EXPECT_TRUE(eventually([&] {
      receipt = receipt_in(http("GET", fmt::format("{}/{}.m4s", urls.at(url), number)).body);
      return !receipt.empty();
    }));
    return receipt;
  }
  int acknowledge(const std::string& receipt) {
    return http("POST", urls.at(0) + "/acks", "", util::dump({{"receipts", {receipt}}})).status;
  }

  const running_cluster cluster{3, 1};
  std::vector<std::string> urls;
};

TEST_F(delivered_pixels, are_on_the_bill_of_a_match_that_bills_them) {
  util::json choices = util::json::parse(catalogue);
  choices["billing"] = "delivered";
  start(choices.dump());
  fetch(0, 0);
  fetch(1, 1);
  ASSERT_EQ(acknowledge(fetch(0, 2)), 200);
  const auto has_both = [&](const std::string& by) {
    const std::string bill =
        run_program({"impressions", "--cluster", cluster.dir(), "--format", "bill", "--by", by}).output;
    return ::testing::Value(
        bill, ::testing::ContainsRegex("final,basis\r\n[^\n]*aurora,1,final,[^,]*,false,acknowledged\r\n"
                                       "[^\n]*aurora,2,final,[^,]*,false,delivered\r\n"));
  };
  for (const char* by : {"sponsor", "stretch", "session"}) {
    EXPECT_TRUE(eventually([&] { return has_both(by); })) << by;
  }
}

TEST_F(delivered_pixels, without_a_receipt_count_once_in_a_figure_of_their_own) {
  start(catalogue);
  const auto totals_are = [&](int acknowledged, int delivered) {
    const util::json totals = cluster.operate("s1-m0", "/v1/matches/final/impressions").json();
    return totals.value("total", -1) == acknowledged &&
           totals.at("delivered") == util::json{{"total", delivered}, {"sponsors", {{"aurora", delivered}}}};
  };
  EXPECT_EQ(http("HEAD", urls.at(0) + "/3.m4s").status, 200);
  fetch(1, 0);
  fetch(0, 0);
  ASSERT_EQ(acknowledge(fetch(0, 1)), 200);
  const std::string late_receipt = fetch(0, 2);
  ASSERT_TRUE(eventually([&] { return totals_are(1, 2); }));
  ASSERT_EQ(acknowledge(late_receipt), 200);
  EXPECT_TRUE(eventually([&] { return totals_are(2, 1); }));
  EXPECT_THAT(run_program({"impressions", "--cluster", cluster.dir()}).output,
              HasSubstr("1 delivered without"));
  EXPECT_EQ(run_program({"report", "final", "--sponsor", "aurora", "--cluster", cluster.dir(), "--out",
                         cluster.dir()})
                .status,
            0);
  EXPECT_THAT(util::read_file(cluster.dir() / "final-aurora.csv"), HasSubstr("total,,,,2,4,1,2.0,1,2,1,"));
  EXPECT_THAT(util::read_file(cluster.dir() / "final-aurora.html"), HasSubstr("data:image/jpeg;base64,/9j/"));
}

TEST(pixels, an_edge_draws_with_the_modules_that_it_started_with) {
  namespace fs = std::filesystem;
  running_cluster cluster(1, 1);
  const scratch_folder prefix;
  const fs::path modules = prefix.path() / "lib/touchline";
  fs::create_directories(modules);
  fs::create_directories(prefix.path() / "bin");
  fs::copy(TOUCHLINE_PROGRAM, prefix.path() / "bin");
  for (const fs::path& built : fs::directory_iterator(fs::path(TOUCHLINE_PROGRAM).parent_path())) {
    if (built.extension() == ".so") {
      fs::copy(built, modules);
    }
  }
  cluster.kill("s0-m0");
  std::vector<std::string> words = cluster.file().node("s0-m0").argv;
  words.front() = prefix.path() / "bin/touchline";
  const ctl::child_process installed({words, prefix.path() / "log"});
  ASSERT_TRUE(eventually([&] { return http("GET", cluster.url("s0-m0") + "/healthz").status == 200; }));
  fs::remove_all(modules);

  cluster.create_match("final", catalogue);
  const hls_output base = encode_hls(pixels::moving_picture(25, 2) + " " + pixels::base_arguments(360));
  ASSERT_EQ(
      cluster.ask_origins("PUT", "/v1/matches/final/init", cluster.file().publisher_token, base.init).status,
      201);
  cluster.publish_segment("final", 0, base.segments.at(0));
  const std::string session = cluster.join("s0-m0", "final")["urls"][0];
  EXPECT_TRUE(eventually([&] { return !receipt_in(http("GET", session + "/0.m4s").body).empty(); }));
}

TEST(pixels, an_edge_that_cannot_draw_says_so_sends_plain_video_and_passes_its_viewers_on) {
  namespace fs = std::filesystem;
  running_cluster cluster(3, 1);
  cluster.create_match("final", catalogue);
  const hls_output base = encode_hls(pixels::moving_picture(25, 2) + " " + pixels::base_arguments(360));
  ASSERT_EQ(
      cluster.ask_origins("PUT", "/v1/matches/final/init", cluster.file().publisher_token, base.init).status,
      201);
  cluster.publish_segment("final", 0, base.segments.at(0));
  const std::string session = cluster.join("s0-m0", "final")["urls"][0];
  const std::string edge = cluster.node_at(session);

  // A copy of the program has no modules beside it.
  const scratch_folder bare;
  fs::copy(TOUCHLINE_PROGRAM, bare.path() / "touchline");
  cluster.kill(edge);
  const ctl::child_process restarted(
      {{bare.path() / "touchline", "node", "--settings", cluster.file().settings_file, "--name", edge,
        "--data-dir", fs::path(cluster.file().node(edge).data_dir).parent_path()},
       bare.path() / "log"});
  const auto health = [&] { return http("GET", cluster.url(edge) + "/healthz"); };
  ASSERT_TRUE(eventually([&] { return health().body.find("cannot draw") != std::string::npos; }));
  EXPECT_TRUE(eventually([&] {
    return run_program({"status", "--cluster", cluster.dir()}).output.find("cannot draw") !=
           std::string::npos;
  }));
  EXPECT_NE(cluster.node_at(cluster.join(edge, "final")["urls"][0].get<std::string>()), edge);

  answer got;
  ASSERT_TRUE(eventually([&] { return (got = http("GET", session + "/0.m4s")).status == 200; }));
  EXPECT_EQ(receipt_in(got.body), "");
  EXPECT_TRUE(pixels::samples_in(http("GET", session + "/init.mp4").body + got.body, "640:288:0:0") ==
              pixels::samples_in(base.init + base.segments.at(0), "640:288:0:0"));
  EXPECT_TRUE(eventually([&] { return http("GET", session + "/1.m4s?wait=100").status == 307; }));

  for (const fs::path& built : fs::directory_iterator(fs::path(TOUCHLINE_PROGRAM).parent_path())) {
    if (built.filename().string().starts_with("touchline-painter")) {
      fs::create_symlink(built, bare.path() / built.filename());
    }
  }
  EXPECT_TRUE(eventually([&] { return health().status == 200; }));
}

}  // namespace
}  // namespace touchline::testing
