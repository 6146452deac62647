// Each fault must really happen, or a rehearsal that survives it proves nothing.
#include "faults/fault_injector.h"

#include <gtest/gtest.h>

#include "support/running_cluster.h"
#include "util/files.h"

namespace touchline::faults {
namespace {

using testing::eventually;

class Faults : public ::testing::Test {
 protected:
  fault_injector::callback expect_success() {
    return [this](const std::string& problem) {
      EXPECT_EQ(problem, "");
      loop.stop();
    };
  }
  fault_injector::fault_id apply(const fault& what) {
    const fault_injector::fault_id id = breaker.apply(what, expect_success());
    loop.run();
    return id;
  }
  void undo(fault_injector::fault_id id) {
    breaker.undo(id, expect_success());
    loop.run();
  }
  void run_for(millis duration_ms) {
    loop.after(duration_ms, [this] { loop.stop(); });
    loop.run();
  }
  std::optional<std::size_t> leader() {
    std::optional<std::size_t> found;
    breaker.find_leader([&](std::optional<std::size_t> index) {
      found = index;
      loop.stop();
    });
    loop.run();
    return found;
  }
  /// 0 if it is silent.
  [[nodiscard]] int health(const std::string& name) const {
    return testing::http("GET", cluster.url(name) + "/healthz", {}, {}, {}, 1000).status;
  }
  [[nodiscard]] bool becomes(const std::string& name, int status) const {
    return eventually([&] { return health(name) == status; });
  }

  std::string no_private_network = local::enter_private_network();
  testing::running_cluster cluster{3, 1};
  io::loop loop;
  fault_injector breaker{loop, cluster};
};

TEST_F(Faults, DisksAreKeptRolledBackOrWiped) {
  const auto note = std::filesystem::path(cluster.file().node("s0-m0").data_dir) / "note";
  util::write_file(note, "earlier");
  breaker.remember_disks({"s0-m0", "s1-m0"}, expect_success());
  loop.run();
  util::write_file(note, "later");

  const double cpu_s = cluster.usage(ctl::process_role::edge).cpu_s;
  const auto killed = apply({fault_kind::kill, {"s0-m0"}});
  EXPECT_EQ(health("s0-m0"), 0);
  EXPECT_EQ(util::read_file(note), "later");
  EXPECT_GE(cluster.usage(ctl::process_role::edge).cpu_s, cpu_s);

  undo(apply({fault_kind::rollback, {"s0-m0"}}));
  EXPECT_EQ(util::read_file(note), "earlier");
  EXPECT_FALSE(cluster.running("s0-m0")) << "the first fault still holds it";
  undo(killed);
  EXPECT_TRUE(becomes("s0-m0", 200));

  undo(apply({fault_kind::wipe, {"s0-m0"}}));
  EXPECT_FALSE(std::filesystem::exists(note));
  EXPECT_TRUE(becomes("s0-m0", 200));
}

TEST_F(Faults, APausedNodeIsSilentAndASlowOneIsStoppedPartOfTheTime) {
  const auto paused = apply({fault_kind::pause, {"s0-m0"}});
  EXPECT_EQ(health("s0-m0"), 0);
  EXPECT_TRUE(cluster.running("s0-m0"));
  undo(paused);
  EXPECT_TRUE(becomes("s0-m0", 200));

  const auto stopped = [&] {
    run_for(3);
    return util::read_file(fmt::format("/proc/{}/status", cluster.file().node("s0-m0").pid))
               .find("State:\tT") != std::string::npos;
  };
  const auto slowed = apply({fault_kind::slow, {"s0-m0"}, 0.5});
  EXPECT_TRUE(eventually(stopped));
  EXPECT_TRUE(eventually([&] { return !stopped(); }));
  EXPECT_TRUE(eventually(stopped));
  undo(slowed);
  EXPECT_TRUE(becomes("s0-m0", 200));
}

TEST_F(Faults, ACutSiteStillHearsViewersAndAnIsolatedOneDoesNot) {
  if (!no_private_network.empty()) {
    GTEST_SKIP() << no_private_network;
  }
  const auto cut = apply({fault_kind::cut, {"s0-m0"}});
  const auto isolated = apply({fault_kind::isolate, {"s1-m0"}});
  EXPECT_TRUE(becomes("s0-m0", 503));
  EXPECT_EQ(health("s1-m0"), 0);
  undo(isolated);
  EXPECT_TRUE(becomes("s1-m0", 200));
  EXPECT_EQ(health("s0-m0"), 503);
  undo(cut);
  EXPECT_TRUE(becomes("s0-m0", 200));
}

TEST_F(Faults, IsolatingEtcdsLeaderElectsAnother) {
  if (!cluster.etcd_has_own_addresses()) {
    GTEST_SKIP() << "partitions of etcd need root and a private network";
  }
  std::optional<std::size_t> first;
  ASSERT_TRUE(eventually([&] { return (first = leader()).has_value(); }));
  apply({fault_kind::isolate, cluster.file().origin_machine(*first)});
  EXPECT_TRUE(eventually([&] { return leader().value_or(*first) != *first; }));
}

}  // namespace
}  // namespace touchline::faults
