#include "http/posted_requests.h"

#include <gtest/gtest.h>

#include "support/fake_mailbox.h"
#include "support/recorded_reply.h"

namespace touchline::http {
namespace {

struct posted_requests : ::testing::Test {
  testing::recorded_reply& ask(std::string path) {
    testing::recorded_reply& client = clients.emplace_back();
    std::string token = "Bearer " + path;
    const std::array fields{http_field{"Authorization", token}};
    forwarder.forward({.path = path, .fields = fields}, {client, 0});
    std::ranges::fill(path, '?');
    std::ranges::fill(token, '?');
    return client;
  }

  testing::fake_world world{1};
  testing::fake_mailbox reader_inbox{world, world[0]};
  testing::fake_mailbox handler_inbox{world, world[1]};
  std::deque<testing::recorded_reply> clients;
  std::map<std::string, response_handle> held;  // by path and token
  posted_handler handler{world[1], handler_inbox, [this](const request& asked, const response_handle& reply) {
                           held[std::string(asked.path).append(asked.bearer())] = reply;
                         }};
  request_forwarder forwarder{world[0], reader_inbox, handler.address(), 2};
};

TEST_F(posted_requests, each_gets_its_own_answer_in_any_order) {
  const testing::recorded_reply& first = ask("/a");
  const testing::recorded_reply& second = ask("/b");
  world.run_for(10);
  held.at("/b/b").json(201, std::string("second"));
  held.at("/a/a").json(200, std::string("first"));
  world.run_for(10);
  EXPECT_EQ(std::pair(first.status, first.body), std::pair(200, std::string("first")));
  EXPECT_EQ(std::pair(second.status, second.body), std::pair(201, std::string("second")));

  const testing::recorded_reply& third = ask("/c");
  world.run_for(10);
  held.at("/a/a").json(500, "");
  held.at("/b/b").json(500, "");
  world.run_for(10);
  EXPECT_EQ(third.status, 0) << "an old handle answered a later request";
}

TEST_F(posted_requests, a_frozen_handler_is_sent_only_so_many_even_if_their_clients_go) {
  world[1].pause();
  ask("/a").status = ask("/b").status = 499;
  world.run_for(5000);
  EXPECT_EQ(ask("/c").status, 503);

  world[1].resume();
  world.run_for(10);
  EXPECT_FALSE(held.at("/a/a").open());
  EXPECT_EQ(ask("/d").status, 0);
}

}  // namespace
}  // namespace touchline::http
