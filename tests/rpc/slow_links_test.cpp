// When links dial, wait and drop messages, on a simulated clock and a network that the test plays by hand.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "rpc/dial_budget.h"
#include "rpc/mesh.h"
#include "rpc/mesh_network.h"
#include "support/fake_world.h"

namespace touchline::rpc {
namespace {

constexpr millis round_trip_ms = 40;

/// The far end is played by the test, which also says how many bytes it has acknowledged.
struct scripted_connection final : mesh_connection {
  using mesh_connection::mesh_connection;

  void send(std::uint8_t kind, std::initializer_list<std::string_view> parts) override {
    sent.written_bytes += total_size(parts);
    if (kind == hello_kind) {
      our_hello = *parts.begin();
    } else if (kind != goodbye_kind) {
      messages.emplace_back(*parts.begin(), sent.written_bytes);
    }
  }
  void stop_probing() override {}
  void prefer_low_delay() override {}
  void flush() override {}
  void close() override { closed = true; }
  [[nodiscard]] bool connected() const override { return answered; }
  [[nodiscard]] bool backlogged() const override { return false; }
  [[nodiscard]] bool receiving(channel /*on*/) const override { return false; }
  [[nodiscard]] std::size_t queued_bytes() const override { return 0; }
  [[nodiscard]] write_progress progress() const override { return sent; }

  void answer() {
    hello theirs;
    our_hello.copy(reinterpret_cast<char*>(&theirs), sizeof theirs);
    std::swap(theirs.from, theirs.to);
    answered = true;
    sent.acknowledged_bytes = sent.written_bytes;
    listener().on_frame(*this, hello_kind, theirs.bytes());
  }

  std::string our_hello;
  std::vector<std::pair<std::string, std::uint64_t>> messages;  // each with where it ends
  write_progress sent;
  bool answered = false;
  bool closed = false;
};

class LinkPolicy : public ::testing::Test {
 protected:
  struct dialer final : mesh_dialer {
    explicit dialer(LinkPolicy& owner) : test(owner) {}
    void dial(const std::string& address, std::string /*identity*/, std::string /*key*/,
              mesh_connection::observer& listener, callback done) override {
      const auto peer = static_cast<node_id>(std::stoul(address));
      const auto made = test.last_call[peer] = std::make_shared<scripted_connection>(listener);
      ++test.dials;
      done(made, "");
      if (test.answering.contains(peer)) {
        test.world[0].after(round_trip_ms, [made] { made->closed ? void() : made->answer(); });
      }
    }
    void cancel() override {}
    void skip_address() override {}
    LinkPolicy& test;
  };
  struct network final : mesh_network {
    explicit network(LinkPolicy& owner) : test(owner) {}
    void listen(std::function<void(const answerer&)> /*on_call*/) override {}
    std::unique_ptr<mesh_dialer> make_dialer() override { return std::make_unique<dialer>(test); }
    LinkPolicy& test;
  };

  /// A keepalive to each of the peers 1 to `count` every 200 ms, until `done`. Gives the time that it took.
  millis keep_sending(
      node_id count, millis limit_ms, const std::function<bool()>& done = [] { return false; }) {
    millis spent_ms = 0;
    for (; spent_ms < limit_ms && !done(); spent_ms += 200) {
      for (node_id peer = 1; peer <= count; ++peer) {
        node->send(peer, channel::health, "k");
        if (const auto call = last_call[peer]; call && call->answered) {
          call->sent.acknowledged_bytes = call->sent.written_bytes;
        }
      }
      world.run_for(200);
    }
    return spent_ms;
  }
  void let_answer(node_id count) {
    for (node_id peer = 1; peer <= count; ++peer) {
      answering.insert(peer);
    }
  }
  [[nodiscard]] bool are_open(node_id count) const {
    return std::ranges::count_if(
               last_call, [](const auto& each) { return each.second && each.second->answered; }) == count;
  }

  testing::fake_world world{1};
  std::set<node_id> answering;
  std::map<node_id, std::shared_ptr<scripted_connection>> last_call;
  int dials = 0;
  link_keys keys = derive_link_keys("a mesh key", 0);
  std::unique_ptr<transport> node =
      make_mesh(world[0], std::make_unique<network>(*this),
                {.keys = [this] { return std::span(&keys, 1); },
                 .address_of = [](node_id peer) { return std::to_string(peer); }});
};

TEST_F(LinkPolicy, AStartingNodeDialsAsFastAsItsPeersAnswer) {
  let_answer(100);
  EXPECT_LE(keep_sending(100, 10'000, [this] { return are_open(100); }), 200);
  EXPECT_EQ(dials, 100);
}

TEST_F(LinkPolicy, DialsToOneAbsentPeerBackOff) {
  keep_sending(1, 60'000);
  EXPECT_LE(dials, 20);
  EXPECT_TRUE(node->unreachable(1));
}

TEST_F(LinkPolicy, FailedDialsShareOneBudgetAndAllLinksAreBackSoonAfterTheCut) {
  keep_sending(400, 60'000);
  EXPECT_LE(dials, dial_burst + (60 * failed_dials_a_second));
  let_answer(400);
  EXPECT_LE(keep_sending(400, 60'000, [this] { return are_open(400); }), 5000);
}

TEST_F(LinkPolicy, AbsentPeersDoNotHoldUpTheCallToANewOne) {
  keep_sending(100, 20'000);
  answering = {101};
  EXPECT_LE(keep_sending(101, 20'000, [this] { return are_open(1); }), 200);
}

TEST_F(LinkPolicy, OneLaneThatOpensEndsTheOthersPause) {
  node->send(1, channel::feed_bulk, "bulk");
  world.run_for(20'000);
  ASSERT_LE(world.run_until([this] { return last_call[1]->closed; }, 5000), 5000);
  let_answer(1);
  const int before = dials;
  node->send(1, channel::health, "k");
  world.run_for(round_trip_ms + 1);
  EXPECT_EQ(dials - before, 2);
}

TEST_F(LinkPolicy, ALinkThatCarriesHalfOfWhatIsOfferedDeliversNothingVeryOld) {
  let_answer(1);
  keep_sending(1, 200);
  scripted_connection& link = *last_call[1];
  std::size_t delivered = link.messages.size();
  millis oldest_ms = 0;
  for (int step = 0; step < 6000; ++step) {
    node->send(1, channel::sessions, fmt::format("{:100}", world.now_ms()));
    world.run_for(10);
    link.sent.acknowledged_bytes = std::min(link.sent.written_bytes, link.sent.acknowledged_bytes + 50);
    for (;
         delivered < link.messages.size() && link.messages[delivered].second <= link.sent.acknowledged_bytes;
         ++delivered) {
      oldest_ms = std::max<millis>(oldest_ms, world.now_ms() - std::stoll(link.messages[delivered].first));
    }
  }
  EXPECT_LE(oldest_ms, 7000) << "a queue would hold them for 30 s";
  EXPECT_GE(delivered, 2700U) << "the link is still used in full";
  EXPECT_FALSE(node->unreachable(1));
  EXPECT_EQ(dials, 1);
}

}  // namespace
}  // namespace touchline::rpc
