#include "ctl/child_process.h"

#include <gtest/gtest.h>

#include <csignal>
#include <thread>

#include "support/running_cluster.h"
#include "util/files.h"

namespace touchline::ctl {
namespace {

TEST(ChildProcess, GivesItsStatusAndOutput) {
  const testing::scratch_folder folder;
  child_process child({{"sh", "-c", "echo out; echo err >&2; exit 3"}, folder.path() / "log"});
  EXPECT_EQ(child.wait(), 3);
  EXPECT_FALSE(child.running());
  EXPECT_EQ(util::read_file(folder.path() / "log"), "out\nerr\n");
}

TEST(ChildProcess, AProgramThatCannotRunIsAnError) {
  EXPECT_THROW(child_process({{"no-such-program-here"}}), std::runtime_error);
  EXPECT_THROW(child_process({{"/no/such/program"}}), std::system_error);
}

TEST(ChildProcess, ItsUseIsStillKnownAfterItsDeath) {
  child_process child({{"sh", "-c", "while :; do :; done"}});
  ASSERT_TRUE(testing::eventually([&] { return child.cpu_s() > 0.1; }));
  child.kill();
  EXPECT_GT(child.cpu_s(), 0.09);
  EXPECT_GT(child.peak_rss_mib(), 0);
  EXPECT_EQ(child.rss_mib(), 0);
}

TEST(ChildProcess, DiesWithTheThreadThatStartedIt) {
  std::optional<child_process> child;
  std::thread([&] { child.emplace(child_options{{"sleep", "60"}}); }).join();
  EXPECT_EQ(child->wait(), 128 + SIGKILL);
}

TEST(ChildProcess, OneThatIgnoresTheRequestToStopIsKilled) {
  const testing::scratch_folder folder;
  child_process polite({{"sleep", "60"}});
  child_process stubborn({{"sh", "-c", "trap '' TERM; echo ready; exec sleep 60"}, folder.path() / "log"});
  ASSERT_TRUE(testing::eventually([&] { return !util::read_file(folder.path() / "log").empty(); }));
  stop_together({&polite, &stubborn}, 300);
  EXPECT_EQ(polite.wait(), 128 + SIGTERM);
  EXPECT_EQ(stubborn.wait(), 128 + SIGKILL);
}

}  // namespace
}  // namespace touchline::ctl
