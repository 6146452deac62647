// What etcd's members are sent while they are slow, frozen, not yet started, or electing a leader.
#include "origin/etcd/etcd_gateway.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <set>

#include "http/http_server.h"
#include "http/https_fixture.h"
#include "origin/etcd/checksum.h"
#include "origin/etcd/etcd_wire.h"
#include "origin/etcd_api.pb.h"
#include "origin/records.pb.h"
#include "support/io_harness.h"
#include "support/scratch_folder.h"

namespace touchline::origin {
namespace {

using harness::run_until;

/// Holds every request, unless it has been told how to answer.
struct fake_member {
  fake_member(io::loop& loop, const std::string& certificate_file, const std::string& key_file)
      : server(loop,
               {.listen = "127.0.0.1:0",
                .certificate_file = certificate_file,
                .key_file = key_file,
                .http2 = true},
               [this](const http::request& request, http::response_handle reply) {
                 bodies.emplace_back(request.body);
                 replies.push_back(reply);
                 answer(request.body, reply);
               }) {}

  std::vector<std::string> bodies;
  std::vector<http::response_handle> replies;
  std::function<void(std::string_view, http::response_handle)> answer = [](auto, auto) {};
  http::http_server server;
};

void succeed(http::response_handle reply, int term, etcd_api::txn_response answer = {}) {
  answer.set_succeeded(true);
  answer.mutable_header()->set_revision(7);
  answer.mutable_header()->set_raft_term(term);
  const std::string message = answer.SerializeAsString();
  reply.respond({.content_type = grpc_content_type,
                 .body = std::string(4, '\0') + static_cast<char>(message.size()) + message});
}

void refuse(http::response_handle reply, std::string_view cause) {
  reply.respond({.content_type = grpc_content_type,
                 .headers = fmt::format("grpc-status: 14\r\ngrpc-message: {}\r\n", cause)});
}

etcd_api::request_op operation_of(std::string_view body) {
  etcd_api::txn_request request;
  EXPECT_TRUE(request.ParseFromString(std::string(body.substr(5))));
  return request.success(0);
}

class EtcdGateway : public ::testing::Test {
 protected:
  EtcdGateway() {
    const std::string certificate_file = folder.path() / "certificate.pem";
    const std::string key_file = folder.path() / "key.pem";
    http::write_self_signed(certificate_file, key_file);
    cluster::etcd_access access;
    for (int index = 0; index < 3; ++index) {
      access.endpoints.push_back(fmt::format(
          "https://localhost:{}", members.emplace_back(loop, certificate_file, key_file).server.port()));
    }
    gateway.emplace(loop, access, http::http_client_options{.tls = http::make_tls_client(certificate_file)});
  }

  void run(const transaction& work) {
    gateway->run(work, [this](outcome result) { outcomes.push_back(std::move(result)); });
  }
  void write(int key) { run({.puts = {{std::to_string(key), "value"}}}); }
  void read() { run({.reads = {{.first = "key"}}}); }
  bool ended(std::size_t calls) {
    return run_until(loop, [&] { return outcomes.size() == calls; });
  }
  [[nodiscard]] std::size_t requests() const {
    return members[0].bodies.size() + members[1].bodies.size() + members[2].bodies.size();
  }

  testing::scratch_folder folder;
  io::loop loop;
  std::deque<fake_member> members;
  std::vector<outcome> outcomes;
  std::optional<etcd_gateway> gateway;
};

TEST_F(EtcdGateway, SlowMembersGetNoCallTwiceAndKeepTheirConnections) {
  for (int key = 0; key < 40; ++key) {
    write(key);
  }
  ASSERT_TRUE(ended(40));
  EXPECT_THAT(outcomes, ::testing::Each(::testing::Property(&outcome::answered, false)));
  EXPECT_LE(requests(), 8 + 3 + 3);
  for (const fake_member& each : members) {
    EXPECT_EQ(std::set(each.bodies.begin(), each.bodies.end()).size(), each.bodies.size());
    EXPECT_TRUE(std::ranges::none_of(each.replies, &http::response_handle::client_gone));
  }
}

TEST_F(EtcdGateway, EveryCallGetsPastAFrozenMember) {
  members[1].answer = members[2].answer = [](auto, auto reply) { succeed(reply, 2); };
  for (int key = 0; key < 40; ++key) {
    write(key);
  }
  ASSERT_TRUE(ended(40));
  EXPECT_THAT(outcomes, ::testing::Each(::testing::Property(&outcome::answered, true)));
}

TEST_F(EtcdGateway, AFarMembersLateAnswerDoesNotKeepCallsFromTheOwnOne) {
  cluster::cluster_map map;
  map.set_origin_rtt_ms(200);
  gateway->set_timings(cluster::origin_timings(map));
  members[0].answer = [](auto, http::response_handle reply) { refuse(reply, "etcdserver: no leader"); };
  members[1].answer = [](auto, auto reply) { succeed(reply, 2); };
  read();
  ASSERT_TRUE(ended(1));
  read();
  gateway->own_member_answers();
  ASSERT_TRUE(ended(2));
  ASSERT_EQ(members[0].bodies.size(), 1U);
  read();
  ASSERT_TRUE(ended(3));
  EXPECT_EQ(members[0].bodies.size(), 2U);
}

TEST_F(EtcdGateway, NorDoesOneToACallThatTheOwnOneRefusedDuringAnElection) {
  cluster::cluster_map map;
  map.set_origin_rtt_ms(200);
  gateway->set_timings(cluster::origin_timings(map));
  members[0].answer = [](auto, http::response_handle reply) { refuse(reply, "etcdserver: leader changed"); };
  read();
  ASSERT_TRUE(run_until(loop, [this] { return !members[1].replies.empty(); }));
  members[0].answer = members[1].answer = [](auto, auto reply) { succeed(reply, 2); };
  read();
  ASSERT_TRUE(ended(1));
  succeed(members[1].replies.front(), 2);
  ASSERT_TRUE(ended(2));
  read();
  ASSERT_TRUE(ended(3));
  EXPECT_EQ(members[0].bodies.size(), 3U);
}

TEST_F(EtcdGateway, AnErrorStaysWithItsOwnCall) {
  for (fake_member& each : members) {
    each.answer = [](std::string_view body, http::response_handle reply) {
      if (operation_of(body).has_range()) {
        refuse(reply, "required revision has been compacted");
      } else if (operation_of(body).put().key() == "1") {
        succeed(reply, 2);
      }
    };
  }
  read();
  write(2);  // which no member answers
  ASSERT_TRUE(run_until(loop, [&] { return requests() >= 3; }));
  write(1);
  ASSERT_TRUE(ended(3));
  const auto error = [](const auto& text) { return ::testing::Field(&outcome::error, text); };
  EXPECT_THAT(outcomes, ::testing::Contains(error(::testing::HasSubstr("compacted"))).Times(1));
}

TEST_F(EtcdGateway, ACorruptValueIsReadFromAnotherMember) {
  const auto holding = [](const std::string& value) {
    return [value](std::string_view, http::response_handle reply) {
      etcd_api::txn_response answer;
      answer.add_responses()->mutable_range()->add_kvs()->set_value(value);
      succeed(reply, 2, answer);
    };
  };
  const std::string stored = with_checksum("1-0");
  members[0].answer = holding("3" + stored.substr(1));
  members[1].answer = members[2].answer = holding(stored);
  read();
  ASSERT_TRUE(ended(1));
  ASSERT_TRUE(outcomes[0].answered());
  EXPECT_EQ(outcomes[0].reads.at(0).at(0).value, "1-0");

  members[1].answer = members[2].answer = members[0].answer;
  read();
  ASSERT_TRUE(ended(2));
  EXPECT_THAT(outcomes[1].error, ::testing::HasSubstr("corrupt"));
}

/// An answer with one value, which was in truth written to `written_to`, at revision 1.
auto holding_score(const std::string& key, const std::string& written_to, revision modified = 1) {
  return [=](std::string_view, http::response_handle reply) {
    etcd_api::txn_response answer;
    etcd_api::entry& entry = *answer.add_responses()->mutable_range()->add_kvs();
    entry.set_key(cluster::etcd_access().prefix + key);
    entry.set_value(with_checksum("1-0", written_to));
    entry.set_mod_revision(modified);
    succeed(reply, 2, answer);
  };
}

TEST_F(EtcdGateway, AValueUnderAKeyThatItWasNotWrittenToIsReadFromAnotherMember) {
  members[0].answer = holding_score("head/3", "head/1");
  members[1].answer = members[2].answer = holding_score("head/1", "head/1");
  read();
  ASSERT_TRUE(ended(1));
  ASSERT_TRUE(outcomes[0].answered());
  EXPECT_EQ(outcomes[0].reads.at(0).at(0).key, "head/1");
  EXPECT_EQ(outcomes[0].reads.at(0).at(0).value, "1-0");
}

TEST_F(EtcdGateway, KnownIssueAValueWithARevisionThatItWasNotWrittenAtCountsAsCorrupt) {
  for (fake_member& each : members) {
    each.answer = holding_score("head/1", "head/1", 3);
  }
  read();
  ASSERT_TRUE(ended(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(outcomes[0].error, ::testing::HasSubstr("corrupt")), "");
}

TEST_F(EtcdGateway, EachMemberCanBeAskedInTurn) {
  for (fake_member& each : members) {
    each.answer = [](auto, auto reply) { succeed(reply, 2); };
  }
  for (std::size_t calls = 1; calls <= 12; ++calls) {
    read();
    ASSERT_TRUE(ended(calls));
    gateway->change_member();
  }
  EXPECT_TRUE(std::ranges::none_of(members, [](const fake_member& each) { return each.bodies.empty(); }));
}

TEST(EtcdChecksum, ABuildWithoutItCanReadAndChangeARecord) {
  video_head head;
  head.set_next(7);
  EXPECT_EQ(without_checksum(head.SerializeAsString()), head.SerializeAsString());
  ASSERT_TRUE(head.ParseFromString(with_checksum(head.SerializeAsString())));
  EXPECT_EQ(head.next(), 7U);
  head.set_next(8);
  EXPECT_EQ(without_checksum(head.SerializeAsString()), head.SerializeAsString());
}

TEST_F(EtcdGateway, AWriteThatTheOldLeaderTookIsSentAgainOnceAReadShowsAnElection) {
  int term = 2;
  for (fake_member& each : members) {
    each.answer = [&term](std::string_view body, auto reply) {
      if (term > 2 || !operation_of(body).has_put()) {
        succeed(reply, term);
      }
    };
  }
  read();
  ASSERT_TRUE(ended(1));
  const std::size_t before = requests();
  write(1);
  ASSERT_TRUE(run_until(loop, [&] { return requests() >= before + 2; }));
  term = 3;
  read();
  ASSERT_TRUE(ended(3));
  EXPECT_THAT(outcomes, ::testing::Each(::testing::Property(&outcome::answered, true)));
}

TEST_F(EtcdGateway, MembersThatHaveNotStartedAreAskedLessAndLessOften) {
  for (fake_member& each : members) {
    each.answer = [](auto, auto reply) { reply.problem(404, "This is not etcd yet."); };
  }
  read();
  ASSERT_TRUE(ended(1));
  EXPECT_THAT(outcomes[0].error, ::testing::HasSubstr("not etcd yet"));
  EXPECT_LE(requests(), 3 * 6);

  members[2].answer = [](auto, auto reply) { succeed(reply, 2); };
  read();
  ASSERT_TRUE(ended(2));
  EXPECT_TRUE(outcomes[1].answered());
}

}  // namespace
}  // namespace touchline::origin
