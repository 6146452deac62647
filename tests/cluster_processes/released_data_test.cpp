// A cluster folder that an earlier release wrote (released/make_fixture.py) opens whole.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>

#include "build_paths.h"
#include "ctl/child_process.h"
#include "io/socket.h"
#include "support/program.h"
#include "support/running_cluster.h"
#include "util/files.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;
using util::json;

/// etcd's data fixes the cluster's addresses, so two copies of this test must take turns. They lock a folder
/// that is the same for both whatever their TMPDIR, and leave no file.
io::unique_fd take_turn() {
  io::unique_fd lock(::open("/dev/shm", O_RDONLY | O_CLOEXEC));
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
  void unpack(std::string_view release) {
    const std::string archive =
        fmt::format("{}/tests/cluster_processes/released/{}.tar.xz", TOUCHLINE_SOURCE_DIR, release);
    ASSERT_EQ(ctl::child_process({{"tar", "-C", folder.path(), "-xJf", archive}}).wait(), 0);
    expected = json::parse(util::read_file(folder.path() / "expected.json"));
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

  void expect_impressions() const;
  void expect_records_of_format_2() const;
  void expect_to_play_on();

  io::unique_fd turn = take_turn();
  scratch_folder folder;
  json expected;
  std::optional<local::local_cluster> cluster;
};

void released_data::expect_impressions() const {
  for (const std::string match : {"ended", "live"}) {
    expect_totals(match, expected[match]["sponsors"]);
    for (const json& session : expected[match]["sessions"]) {
      EXPECT_EQ(
          operate(match_url("s1-m0", match) + "/impressions/" + session["id"].get<std::string>())["runs"],
          session["runs"]);
    }
  }
}

void released_data::expect_records_of_format_2() const {
  const std::string live = match_url("s2-m0", "live");
  EXPECT_EQ(operate(live + "/sponsors")["sponsors"]["zest"]["text"], "Drink Zest");
  EXPECT_EQ(settled("GET", live + "/sponsors/zest/logo").body, expected["logo"].get<std::string>());
  const std::string mallory = ctl::mint_member_token(cluster->file().member_secret, "mallory");
  EXPECT_EQ(settled("POST", live + "/sessions", mallory, usual_choice).status, 403);
}

void released_data::expect_to_play_on() {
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
  const answer redirect = settled("PUT", url + "/preferences", {}, usual_choice);
  const answer changed = settled("PUT", url + "/" + redirect.headers.at("Location"), {}, usual_choice);
  EXPECT_GT(changed.json()["version"], live["sessions"][0]["preferences"]["version"]) << changed.body;

  reopen();  // whatever the first opening migrated is read again
  expect_totals("ended", expected["ended"]["sponsors"]);
  expect_totals("live", {{"aurora", 4}, {"kestrel", 4}});
  EXPECT_EQ(settled("GET", url + "/preferences").json(), changed.json());
}

TEST_F(released_data, of_a79dc75_opens_with_the_same_totals_segments_and_sessions_and_plays_on) {
  unpack("a79dc75");
  reopen();
  expect_impressions();
  expect_to_play_on();
}

class released_format_2 : public released_data, public ::testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(releases, released_format_2,
                         ::testing::Values("cd23e78", "6bad770", "28c9a5b", "7e6ba0cf"),
                         [](const auto& each) { return each.param; });

TEST_P(released_format_2, also_keeps_sponsors_members_and_revocations) {
  unpack(GetParam());
  reopen();
  expect_impressions();
  expect_to_play_on();
  expect_records_of_format_2();
  const auto status_of = [&](const char* session) {
    return settled("GET", expected[session].get<std::string>() + "/preferences").status;
  };
  EXPECT_EQ(status_of("revoked_session"), 403);
  EXPECT_EQ(status_of("alice_session"), 200);
  const answer erased = settled("POST", match_url("origin0", "live") + "/members/erase",
                                cluster->file().operator_token, R"({"sub":"alice"})");
  EXPECT_EQ(erased.json()["sessions_ended"], 1) << erased.body;
}

TEST_P(released_format_2, its_backup_can_be_restored) {
  unpack(GetParam());
  std::filesystem::remove_all(folder.path() / "data");
  const outcome restored = run_program({"restore", "--settings", folder.path() / "touchline.toml",
                                        "--no-revocations", folder.path() / "backup"});
  ASSERT_EQ(restored.status, 0) << restored.output;
  reopen();
  expect_impressions();
  expect_records_of_format_2();
}

}  // namespace
}  // namespace touchline::testing
