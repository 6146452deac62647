// A cluster folder that the release a79dc75 wrote (released/make_fixture.py) opens whole.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>

#include "ctl/child_process.h"
#include "io/socket.h"
#include "support/running_cluster.h"
#include "util/files.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;
using util::json;

/// etcd's data fixes the cluster's addresses, so two copies of this test must take turns.
io::unique_fd take_turn() {
  const auto path = std::filesystem::temp_directory_path() / "touchline-released-data.lock";
  io::unique_fd lock(::open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0644));
  ::flock(lock.get(), LOCK_EX);
  return lock;
}

/// The first answer that is not a passing failure.
answer settled(std::string_view verb, const std::string& url, std::string_view token = {},
               std::string_view body = {}, const std::string& headers = {}) {
  answer got;
  eventually([&] {
    got = http(verb, url, token, body, headers);
    return got.status != 0 && got.status != 503;
  });
  return got;
}

class released_data : public ::testing::Test {
 protected:
  void SetUp() override {
    const std::string archive = TOUCHLINE_SOURCE_DIR "/tests/cluster_processes/released/a79dc75.tar.xz";
    ASSERT_EQ(ctl::child_process({{"tar", "-C", folder.path(), "-xJf", archive}}).wait(), 0);
    expected = json::parse(util::read_file(folder.path() / "expected.json"));
    reopen();
  }

  void reopen() {
    cluster.reset();
    cluster.emplace(local::local_cluster_options{.dir = folder.path(), .program = TOUCHLINE_PROGRAM});
    cluster->wait_until_healthy();
  }
  [[nodiscard]] std::string match_url(const std::string& node, const std::string& match) const {
    return cluster->file().node(node).url + "/v1/matches/" + match;
  }
  [[nodiscard]] json operate(const std::string& url) const {
    return settled("GET", url, cluster->file().operator_token).json();
  }
  [[nodiscard]] int publish(segment_number number, millis time_ms) const {
    return settled("PUT", fmt::format("{}/segments/{}", match_url("origin1", "live"), number),
                   cluster->file().publisher_token, fmt::format("live video {}", number),
                   fmt::format("Touchline-Time: {}\r\n", time_ms))
        .status;
  }
  void expect_totals(const std::string& match, const json& sponsors) const {
    for (const std::string node : {"origin2", "s1-m0"}) {
      json totals;
      eventually([&] {
        return (totals = operate(match_url(node, match) + "/impressions"))["sponsors"] == sponsors;
      });
      EXPECT_EQ(totals["sponsors"], sponsors) << match << " at " << node << ": " << totals;
    }
  }

  io::unique_fd turn = take_turn();
  scratch_folder folder;
  json expected;
  std::optional<local::local_cluster> cluster;
};

TEST_F(released_data, opens_with_the_same_totals_segments_and_sessions_and_plays_on) {
  for (const std::string match : {"ended", "live"}) {
    expect_totals(match, expected[match]["sponsors"]);
    for (const json& session : expected[match]["sessions"]) {
      EXPECT_EQ(
          operate(match_url("s1-m0", match) + "/impressions/" + session["id"].get<std::string>())["runs"],
          session["runs"]);
    }
  }

  const json& live = expected["live"];
  const segment_number next = live["segments"];
  const millis kickoff_ms = live["kickoff"];
  for (segment_number number = 0; number < next; ++number) {
    EXPECT_EQ(publish(number, kickoff_ms + number * segment_period_ms), 200);
  }
  for (const json& session : live["sessions"]) {
    const std::string url = session["url"];
    EXPECT_EQ(settled("GET", url + "/preferences").json(), session["preferences"]);
    EXPECT_EQ(
        settled("POST", url + "/acks", {}, util::dump({{"receipts", {session["unsent"]}}})).json()["acked"],
        json::array({next - 1}));
  }
  ASSERT_EQ(publish(next, wall_ms()), 201);
  const std::string url = live["sessions"][0]["url"];
  const answer segment = settled("GET", fmt::format("{}/{}.m4s", url, next));
  EXPECT_TRUE(segment.body.ends_with(fmt::format("live video {}", next))) << segment.body;
  EXPECT_THAT(segment.body, HasSubstr(R"("sponsor":"kestrel")"));
  EXPECT_THAT(segment.body, HasSubstr(R"("home":1)"));
  const answer changed = settled("PUT", url + "/preferences", {}, usual_choice);
  EXPECT_GT(changed.json()["version"], live["sessions"][0]["preferences"]["version"]) << changed.body;

  reopen();  // whatever the first opening migrated is read again
  expect_totals("ended", expected["ended"]["sponsors"]);
  expect_totals("live", {{"aurora", 4}, {"kestrel", 4}});
  EXPECT_EQ(settled("GET", url + "/preferences").json(), changed.json());
}

}  // namespace
}  // namespace touchline::testing
