#include "rpc/mesh.h"

#include <gmock/gmock.h>
#include <linux/filter.h>

#include <map>

#include "io/tcp_info.h"
#include "rpc/mesh_connection.h"
#include "support/io_harness.h"
#include "util/metrics.h"

namespace touchline::rpc {
namespace {

using harness::run_for;
using harness::run_until;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

double counted(const std::string& name, const util::labels& labels = {}) {
  return util::counter(name, "", labels).Value();
}

/// Makes this process's sockets at that address drop every packet in silence, as a partition would.
std::vector<int> deafen(const std::string& address) {
  sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &drop_all};
  std::vector<int> deafened;
  for (int fd = 0; fd < 256; ++fd) {
    const io::socket_address local = io::local_address(fd);
    if (fmt::format("{}:{}", local.host(), local.port()) == address &&
        setsockopt(fd, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0) {
      deafened.push_back(fd);
    }
  }
  return deafened;
}

std::function<std::span<const link_keys>()> keys_of(node_id node, std::string_view mesh_key = "a mesh key") {
  return [keys = derive_link_keys(mesh_key, node)] { return std::span(&keys, 1); };
}

struct Mesh : ::testing::Test {
  [[nodiscard]] std::string address(node_id id) const { return fmt::format("{}:{}", host, 10'000 + id); }

  [[nodiscard]] mesh_options options_for(node_id id) const {
    return {.self = id, .listen = address(id), .keys = keys_of(id), .address_of = [this](node_id peer) {
              return address(peer);
            }};
  }

  transport& start(const mesh_options& options) {
    const node_id id = options.self;
    nodes[id] = make_mesh(events, options);
    for (const channel on : {channel::feed, channel::feed_bulk}) {
      nodes[id]->listen(on, [this, id](node_id from, std::string_view bytes) {
        inbox[id].emplace_back(bytes);
        senders.push_back(from);
      });
    }
    return *nodes[id];
  }
  transport& start(node_id id) { return start(options_for(id)); }

  bool delivered(node_id to, std::size_t count) {
    return run_until(events, [&] { return inbox[to].size() >= count; });
  }

  io::loop events;
  std::string host = harness::private_host();
  std::map<node_id, std::unique_ptr<transport>> nodes;
  std::map<node_id, std::vector<std::string>> inbox;
  std::vector<node_id> senders;
};

TEST_F(Mesh, CarriesMessagesInOrderBothWaysOnOneConnection) {
  const double opened_before = counted("touchline_mesh_opened_total");
  start(2);
  start(1).send(2, channel::feed, "one");
  nodes[1]->send(2, channel::feed, "");
  nodes[1]->send_parts(2, channel::feed, {"th", "ree"});
  ASSERT_TRUE(delivered(2, 3));
  nodes[2]->send(1, channel::feed, "back");
  ASSERT_TRUE(delivered(1, 1));
  EXPECT_THAT(inbox[2], ElementsAre("one", "", "three"));
  EXPECT_THAT(senders, ElementsAre(1, 1, 1, 2));
  EXPECT_EQ(counted("touchline_mesh_opened_total") - opened_before, 2);  // once at each end
}

TEST_F(Mesh, DeliversToItselfOnlyAfterSendReturns) {
  start(1).send(1, channel::feed, "me");
  EXPECT_THAT(inbox[1], IsEmpty());
  ASSERT_TRUE(delivered(1, 1));
  EXPECT_THAT(inbox[1], ElementsAre("me"));
}

TEST_F(Mesh, CarriesEverySizeUnchanged) {
  start(1);
  start(2);
  std::vector<std::string> sent;
  for (const std::size_t size : {1, 12 << 20, 16379, 16384, 5, 262139, 262144, 4500, 1 << 20, 0, 3}) {
    nodes[1]->send(2, channel::feed_bulk, sent.emplace_back(util::random_bytes(size)));
  }
  ASSERT_TRUE(delivered(2, sent.size()));
  for (std::size_t i = 0; i < 2000; ++i) {
    nodes[1]->send(2, channel::feed_bulk, sent.emplace_back(util::random_bytes(i * 13)));
  }
  ASSERT_TRUE(delivered(2, sent.size()));
  EXPECT_TRUE(inbox[2] == sent);
  EXPECT_EQ(nodes[1]->queued_bytes(2, channel::feed_bulk), 0);
}

TEST_F(Mesh, LosesNothingWhenEveryoneDialsAtOnce) {
  constexpr node_id count = 12;
  const double failures_before = counted("touchline_mesh_failures_total");
  for (node_id id = 0; id < count; ++id) {
    start(id);
  }
  for (int round = 0; round < 20; ++round) {
    for (node_id pair = 0; pair < count * count; ++pair) {
      nodes[pair / count]->send(pair % count, channel::feed, "hi");
    }
    run_for(events, 0);
  }
  for (node_id id = 0; id < count; ++id) {
    EXPECT_TRUE(delivered(id, std::size_t{20} * count));
  }
  EXPECT_EQ(counted("touchline_mesh_failures_total"), failures_before);
}

TEST_F(Mesh, NoticesADeadPeerAndFindsItAgainUnasked) {
  start(2);
  start(1).send(2, channel::feed, "before");
  ASSERT_TRUE(delivered(2, 1));
  EXPECT_FALSE(nodes[1]->unreachable(2));
  nodes.erase(2);
  ASSERT_TRUE(run_until(events, [&] { return nodes[1]->unreachable(2); }));
  start(2);
  ASSERT_TRUE(run_until(events, [&] { return !nodes[1]->unreachable(2); }));
  nodes[1]->send(2, channel::feed, "after");
  ASSERT_TRUE(delivered(2, 2));
}

TEST_F(Mesh, ALinkThatGoesSilentIsSuspectedButKeptAndItsStaleMessagesAreDropped) {
  start(2);
  start(1).send(2, channel::feed, "before");
  ASSERT_TRUE(delivered(2, 1));
  const double dials_before = counted("touchline_mesh_dials_total");
  const std::vector<int> deafened = deafen(address(2));
  if (deafened.empty()) {
    GTEST_SKIP() << "this user may not filter a TCP socket";
  }
  nodes[1]->send(2, channel::feed, "on its way");
  ASSERT_TRUE(run_until(events, [&] { return nodes[1]->unreachable(2); }));
  nodes[1]->send(2, channel::feed, "stale");
  ASSERT_TRUE(run_until(events, [&] { return nodes[1]->losses(2) > 0; }));
  for (const int fd : deafened) {
    io::set_option(fd, SOL_SOCKET, SO_DETACH_FILTER, 0);
  }
  ASSERT_TRUE(run_until(events, [&] { return !nodes[1]->unreachable(2); }));
  nodes[1]->send(2, channel::feed, "after");
  ASSERT_TRUE(delivered(2, 3));
  EXPECT_THAT(inbox[2], ElementsAre("before", "on its way", "after"));
  EXPECT_EQ(counted("touchline_mesh_dials_total"), dials_before);
}

TEST_F(Mesh, MessagesOfOneTurnShareAPacket) {
  start(2);
  start(1).send(2, channel::feed, "connect");
  ASSERT_TRUE(delivered(2, 1));
  const auto packets_sent = [this] {
    std::uint32_t total = 0;
    for (int fd = 0; fd < 256; ++fd) {
      const io::socket_address local = io::local_address(fd);
      if (local.host() == host && fmt::format("{}:{}", host, local.port()) != address(2)) {
        total += io::progress_of(fd).value_or(io::tcp_progress()).packets_sent;
      }
    }
    return total;
  };
  const std::uint32_t before = packets_sent();
  for (const channel on : {channel::health, channel::sessions, channel::feed_bulk, channel::feed}) {
    nodes[1]->send(2, on, "small");
  }
  ASSERT_TRUE(delivered(2, 3));
  EXPECT_EQ(packets_sent() - before, 1U);
}

TEST_F(Mesh, WaitsForAFrozenPeerInsteadOfDiallingItAgain) {
  const double failures_before = counted("touchline_mesh_failures_total");
  io::loop frozen;
  const auto peer = make_mesh(frozen, options_for(2));
  start(1).send(2, channel::feed, "hi");
  ASSERT_TRUE(run_until(events, [&] { return nodes[1]->unreachable(2); }));
  run_for(events, 2500);
  ASSERT_TRUE(run_until(events, [&] {
    run_for(frozen, 1);
    return !nodes[1]->unreachable(2);
  }));
  EXPECT_EQ(counted("touchline_mesh_failures_total"), failures_before);
}

TEST_F(Mesh, ARestartedPeerReplacesALinkThatNeverClosed) {
  start(1);
  start(2).send(1, channel::feed, "old");
  ASSERT_TRUE(delivered(1, 1));
  const auto old_process = std::move(nodes[2]);
  old_process->listen(channel::feed, [](node_id, std::string_view) { ADD_FAILURE(); });
  mesh_options reborn = options_for(2);
  reborn.listen = address(3);
  start(reborn).send(1, channel::feed, "new");
  ASSERT_TRUE(delivered(1, 2));
  nodes[1]->send(2, channel::feed, "to the new one");
  EXPECT_TRUE(delivered(2, 1));
}

TEST_F(Mesh, BoundsWhatWaitsForAnAbsentPeerInBytesAndAge) {
  start(1);
  const std::string megabyte(std::size_t{1} << 20, 'x');
  for (int i = 0; i < 40; ++i) {
    nodes[1]->send(2, channel::feed, megabyte);
  }
  EXPECT_EQ(nodes[1]->queued_bytes(2, channel::feed), 16 * megabyte.size());
  EXPECT_EQ(nodes[1]->queued_bytes(2, channel::feed_bulk), 0);
  ASSERT_TRUE(run_until(events, [&] { return nodes[1]->queued_bytes(2, channel::feed) == 0; }));
  EXPECT_TRUE(nodes[1]->unreachable(2));
}

TEST_F(Mesh, TellsASenderThatAPeersQueueIsFullAndWhenItHasDrained) {
  start(2);
  std::vector<node_id> drained;
  start(1).on_drained(channel::feed_bulk, [&](node_id peer) { drained.push_back(peer); });
  const std::string megabyte(std::size_t{1} << 20, 'x');
  std::size_t accepted = 0;
  while (nodes[1]->send(2, channel::feed_bulk, megabyte)) {
    ASSERT_LE(++accepted, 64);
  }
  EXPECT_TRUE(nodes[1]->congested(2, channel::feed_bulk));
  EXPECT_FALSE(nodes[1]->congested(2, channel::feed));
  EXPECT_THAT(drained, IsEmpty());
  ASSERT_TRUE(delivered(2, accepted));
  EXPECT_THAT(drained, ElementsAre(2));
  EXPECT_FALSE(nodes[1]->congested(2, channel::feed_bulk));
}

TEST_F(Mesh, HeartbeatsAndLeasesOvertakeAFullQueue) {
  start(1).send(2, channel::feed, "connect");
  start(2);
  ASSERT_TRUE(delivered(2, 1));
  std::vector<channel> order;
  for (const channel on : {channel::gossip, channel::sessions, channel::render}) {
    nodes[2]->listen(on, [&order, on](node_id, std::string_view) { order.push_back(on); });
  }
  for (int i = 0; i < 400; ++i) {
    nodes[1]->send(2, channel::render, std::string(std::size_t{64} << 10, 'x'));
  }
  nodes[1]->send(2, channel::sessions, "lease");
  nodes[1]->send(2, channel::gossip, "heartbeat");
  ASSERT_TRUE(run_until(events, [&] { return order.size() >= 100; }));
  order.resize(100);
  EXPECT_THAT(order, ::testing::IsSupersetOf({channel::gossip, channel::sessions}));
}

TEST_F(Mesh, DropsAnOversizedMessageAndCarriesOn) {
  start(2);
  start(1).send(2, channel::feed_bulk, std::string(max_frame_bytes + 1, 'x'));
  nodes[1]->send(2, channel::feed_bulk, "small");
  ASSERT_TRUE(delivered(2, 1));
  EXPECT_THAT(inbox[2], ElementsAre("small"));
}

TEST_F(Mesh, HoldsMessagesForTheRehearsedDistance) {
  start(2);
  mesh_options far = options_for(1);
  far.delay_ms_to = [](node_id) { return 150; };
  const millis sent_ms = events.now_ms();
  start(far).send(2, channel::feed, "slow");
  ASSERT_TRUE(delivered(2, 1));
  EXPECT_GE(events.now_ms() - sent_ms, 150);
}

TEST_F(Mesh, ReachesAPeerByName) {
  const auto port = io::local_address(io::listen_on("localhost:0").get()).port();
  mesh_options named = options_for(2);
  named.listen = fmt::format("localhost:{}", port);
  start(named);
  mesh_options caller = options_for(1);
  caller.address_of = [&](node_id) { return named.listen; };
  start(caller).send(2, channel::feed, "hi");
  EXPECT_TRUE(delivered(2, 1));
}

TEST_F(Mesh, AnotherClustersKeyGetsNowhereInEitherDirection) {
  mesh_options foreign = options_for(2);
  foreign.keys = keys_of(2, "another mesh key");
  start(1).send(2, channel::feed, "secret");
  start(foreign).send(1, channel::feed, "forged");
  ASSERT_TRUE(run_until(events, [&] { return nodes[1]->unreachable(2) && nodes[2]->unreachable(1); }));
  run_for(events, 300);
  EXPECT_THAT(senders, IsEmpty());
}

TEST_F(Mesh, ANodeCannotPassForAnother) {
  mesh_options impostor = options_for(2);
  impostor.keys = keys_of(3);
  start(1).send(2, channel::feed, "secret");
  start(impostor).send(1, channel::feed, "forged");
  ASSERT_TRUE(run_until(events, [&] { return nodes[1]->unreachable(2) && nodes[2]->unreachable(1); }));
  run_for(events, 300);
  EXPECT_THAT(senders, IsEmpty());
}

TEST_F(Mesh, NodesOfDifferentProtocolsRefuseEachOtherAndBothKnowWhy) {
  mesh_options later = options_for(2);
  later.protocol = protocol_number + 1;
  start(later);
  start(1).send(2, channel::feed, "secret");
  ASSERT_TRUE(run_until(events, [&] { return nodes[1]->unreachable(2); }));
  EXPECT_EQ(nodes[1]->foreign_peers(), (peer_protocols{{2, protocol_number + 1}}));
  EXPECT_EQ(nodes[2]->foreign_peers(), (peer_protocols{{1, protocol_number}}));
  nodes[2]->send(1, channel::feed, "let me in");
  ASSERT_TRUE(run_until(events, [&] { return nodes[2]->unreachable(1); }));
  EXPECT_THAT(senders, IsEmpty());

  nodes.erase(2);
  start(2).send(1, channel::feed, "mended");
  ASSERT_TRUE(delivered(1, 1));
  EXPECT_THAT(inbox[1], ElementsAre("mended"));
  EXPECT_THAT(nodes[1]->foreign_peers(), IsEmpty());
}

TEST_F(Mesh, APeerIsHeardOnlyOnItsChannelsAndOnlyWhileItIsAdmitted) {
  const auto admitted = std::make_shared<bool>(true);
  mesh_options strict = options_for(1);
  strict.admits = [admitted](node_id) { return *admitted; };
  strict.may_send = [](node_id, channel on) { return on == channel::feed; };
  start(strict);
  start(2).send(1, channel::feed_bulk, "not its role");
  nodes[2]->send(1, channel::feed, "fine");
  ASSERT_TRUE(delivered(1, 1));
  *admitted = false;
  nodes[2]->send(1, channel::feed, "removed");
  EXPECT_FALSE(nodes[1]->send(2, channel::feed, "secret"));
  ASSERT_TRUE(run_until(events, [&] { return nodes[2]->unreachable(1); }));
  run_for(events, 300);
  EXPECT_THAT(inbox[1], ElementsAre("fine"));
}

/// Node 2's first host is at `address(2)`, and its second at `address(3)`.
struct MovedPeer : Mesh {
  transport& start_observer(node_id id) {
    mesh_options options = options_for(id);
    options.address_of = [this](node_id) { return address(moved ? 3 : 2); };
    options.has_left = [this](node_id, std::uint64_t named) {
      return moved && named == address_hash(address(2));
    };
    return start(options);
  }
  std::unique_ptr<transport> start_host(node_id listens_at, node_id names) {
    mesh_options options = options_for(2);
    options.listen = address(listens_at);
    options.own_address = address_hash(address(names));
    start(options);
    return std::move(nodes[2]);
  }

  bool moved = false;
};

TEST_F(MovedPeer, ItsOldHostIsNotHeardAndDoesNotTakeItsLink) {
  moved = true;
  start_observer(1);
  const auto new_host = start_host(3, 3);
  new_host->send(1, channel::feed, "new");
  ASSERT_TRUE(delivered(1, 1));
  const auto old_host = start_host(2, 2);
  old_host->listen(channel::feed, [](node_id, std::string_view) { ADD_FAILURE(); });
  old_host->send(1, channel::feed, "old");
  ASSERT_TRUE(run_until(events, [&] { return old_host->unreachable(1); }));
  nodes[1]->send(2, channel::feed, "to the new one");
  EXPECT_TRUE(delivered(2, 1));
  EXPECT_THAT(inbox[1], ElementsAre("new"));
  EXPECT_EQ(new_host->losses(1), 0);
}

TEST_F(MovedPeer, LinksWithItsOldHostEndWithTheMoveWhoeverDialled) {
  const auto old_host = start_host(2, 2);
  start_observer(1).send(2, channel::feed, "dialled");
  start_observer(4);
  old_host->send(4, channel::feed, "called");
  ASSERT_TRUE(delivered(2, 1) && delivered(4, 1));
  moved = true;
  old_host->listen(channel::feed, [](node_id, std::string_view) { ADD_FAILURE(); });
  old_host->send(1, channel::feed, "too late");
  const auto new_host = start_host(3, 3);
  nodes[4]->send(2, channel::feed, "to the new one");
  EXPECT_TRUE(delivered(2, 2));
  ASSERT_TRUE(run_until(events, [&] { return old_host->unreachable(1); }));
  EXPECT_THAT(inbox[1], IsEmpty());
}

TEST_F(MovedPeer, IsCalledBackIfOnlyItsSettingsAreOutOfDate) {
  moved = true;
  const auto host_behind_nat = start_host(3, 2);
  for (const node_id observer : {1, 4}) {  // a lower id's call wins a race
    start_observer(observer);
    EXPECT_TRUE(run_until(events, [&] {
      host_behind_nat->send(observer, channel::feed, "hello");
      return !inbox[observer].empty();
    }));
  }
}

TEST_F(MovedPeer, WithStaleSettingsIsReachedThoughItsRefusedCallHadWonARace) {
  moved = true;
  const auto host_behind_nat = start_host(3, 2);
  start_observer(4).send(2, channel::feed, "at once");
  host_behind_nat->send(4, channel::feed, "at once");
  EXPECT_TRUE(run_until(events, [&] {
    nodes[4]->send(2, channel::feed, "again");
    return !inbox[2].empty();
  }));
}

TEST_F(MovedPeer, TwoWithStaleSettingsAnswerEachOtherButNoOldHost) {
  const auto start_stale = [this](node_id id, node_id listens_at) {
    mesh_options options = options_for(id);
    options.listen = address(listens_at);
    options.own_address = address_hash("former");
    options.has_left = [](node_id, std::uint64_t named) { return named == address_hash("former"); };
    start(options);
    return std::move(nodes[id]);
  };
  const auto first = start_stale(1, 1);
  const auto second = start_stale(2, 2);
  ASSERT_TRUE(run_until(events, [&] {
    first->send(2, channel::feed, "real");
    second->send(1, channel::feed, "real");
    return !inbox[1].empty() && !inbox[2].empty();
  }));
  const auto old_host = start_stale(2, 3);
  old_host->listen(channel::feed, [](node_id, std::string_view) { ADD_FAILURE(); });
  old_host->send(1, channel::feed, "old");
  ASSERT_TRUE(run_until(events, [&] { return old_host->unreachable(1); }));
  run_for(events, 500);
  first->send(2, channel::feed, "to the real one");
  EXPECT_TRUE(run_until(events, [&] { return inbox[2].back() == "to the real one"; }));
  EXPECT_EQ(std::ranges::count(inbox[1], "old"), 0);
}

TEST_F(Mesh, AnOpenLinkDoesNotOutliveItsMeshKey) {
  const auto held = std::make_shared<std::vector<link_keys>>(
      std::vector{derive_link_keys("the next mesh key", 1), derive_link_keys("a mesh key", 1)});
  mesh_options rotating = options_for(1);
  rotating.keys = [held] { return std::span(*held); };
  start(rotating);
  start(2).send(1, channel::feed, "under the old key");
  ASSERT_TRUE(delivered(1, 1));
  held->pop_back();
  EXPECT_TRUE(run_until(events, [&] {
    nodes[2]->send(1, channel::feed, "again");
    return nodes[2]->unreachable(1);
  }));
}

TEST_F(Mesh, AMessageNeverGoesToTheWrongNodeAtAnAddress) {
  start(3);
  mesh_options confused = options_for(1);
  confused.address_of = [this](node_id) { return address(3); };
  start(confused).send(2, channel::feed, "for 2");
  ASSERT_TRUE(run_until(events, [&] { return nodes[1]->unreachable(2); }));
  EXPECT_THAT(senders, IsEmpty());
}

TEST_F(Mesh, HangsUpOnStrangersWhetherTheyTalkOrNot) {
  const double refused_before = counted("touchline_mesh_refused_total");
  mesh_options impatient = options_for(1);
  impatient.handshake_timeout_ms = 300;
  start(impatient);
  harness::raw_client silent(events, address(1));
  harness::raw_client talker(events, address(1));
  talker.send("GET / HTTP/1.1\r\n\r\n");
  EXPECT_TRUE(run_until(events, [&] { return talker.drain() && silent.drain(); }));
  EXPECT_EQ(counted("touchline_mesh_refused_total") - refused_before, 2);
}

}  // namespace
}  // namespace touchline::rpc
