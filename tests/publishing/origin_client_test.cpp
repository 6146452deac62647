#include "publishing/origin_client.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>
#include <deque>

#include "http/http_server.h"
#include "io/socket.h"
#include "support/io_harness.h"

namespace touchline::publishing {
namespace {

/// Two origins that never answer. The first reads 8 KiB at a time, as if over a thin uplink.
class SlowUpload : public ::testing::Test {
 protected:
  SlowUpload() {
    io::set_option(listeners[0].get(), SOL_SOCKET, SO_RCVBUF, 4096);
    for (const io::unique_fd& listener : listeners) {
      urls.push_back(fmt::format("http://127.0.0.1:{}", io::local_address(listener.get()).port()));
    }
  }

  /// Gives whether the second origin was called.
  bool run(millis for_ms, bool reading) {
    util::timer pace(loop);
    pace.every(20, [&] {
      for (std::size_t index = 0; index < listeners.size(); ++index) {
        if (!calls.at(index)) {
          calls.at(index).reset(accept4(listeners.at(index).get(), nullptr, nullptr, SOCK_NONBLOCK));
        }
      }
      std::array<char, 8192> bytes{};
      std::ignore = recv(calls[0].get(), bytes.data(), reading ? bytes.size() : 0, 0);
    });
    loop.after(for_ms, [this] { loop.stop(); });
    loop.run();
    return static_cast<bool>(calls[1]);
  }

  io::loop loop;
  std::array<io::unique_fd, 2> listeners{io::listen_on("127.0.0.1:0"), io::listen_on("127.0.0.1:0")};
  std::array<io::unique_fd, 2> calls;
  std::vector<std::string> urls;
};

TEST_F(SlowUpload, GoesToASecondOriginOnlyOnceItHasStopped) {
  origin_client client(loop, urls, {}, [] { return credentials{"publisher"}; });
  client.send({.verb = "PUT", .target = "/", .body = std::string(std::size_t{4} << 20, 'v')},
              [](int, const std::string&) {});
  EXPECT_FALSE(run(1500, true));
  EXPECT_TRUE(run(1500, false));
}

TEST_F(SlowUpload, InPartsGoesToASecondOriginOnlyOnceTheFirstStopsReportingThem) {
  origin_client client(loop, urls, {}, [] { return credentials{"publisher"}; });
  client.send({.verb = "PUT", .target = "/", .body = "a", .unfinished = true},
              [](int, const std::string&) {});
  EXPECT_FALSE(run(100, true));
  constexpr std::string_view report = "HTTP/1.1 102 Processing\r\n\r\n";
  ASSERT_GT(send(calls[0].get(), report.data(), report.size(), 0), 0);
  EXPECT_FALSE(run(1000, true)) << "the source has stalled";
  client.append(std::string(std::size_t{4} << 20, 'v'), false);
  EXPECT_FALSE(run(1000, true)) << "the part is still on its way";
  EXPECT_TRUE(run(1000, false));
}

TEST_F(SlowUpload, InPartsLeavesAnOriginWhoseKernelStillTakesThem) {
  origin_client client(loop, urls, {}, [] { return credentials{"publisher"}; });
  client.send({.verb = "PUT", .target = "/", .body = "a", .unfinished = true},
              [](int, const std::string&) {});
  util::timer parts(loop);
  parts.every(200, [&client] { client.append("b", false); });
  EXPECT_TRUE(run(1000, false));
}

/// An origin hangs up on a body that has stopped coming, as these then do.
TEST_F(SlowUpload, TheOriginsAreBlamedOnlyOnceTheBodysOwnStallIsOver) {
  origin_client client(loop, urls, {}, [] { return credentials{"publisher"}; });
  client.send({.verb = "PUT", .target = "/", .body = "a", .unfinished = true},
              [](int, const std::string&) {});
  run(600, true);
  calls = {};
  const auto hang_up_often = [this] {
    testing::internal::CaptureStderr();
    util::timer pace(loop);
    pace.every(20, [this, count = 0]() mutable {
      for (const io::unique_fd& listener : listeners) {
        if (io::unique_fd(accept4(listener.get(), nullptr, nullptr, 0)) && ++count == 7) {
          loop.stop();
        }
      }
    });
    loop.run();
    return testing::internal::GetCapturedStderr();
  };
  EXPECT_EQ(hang_up_often(), "");
  client.append("b", true);
  EXPECT_NE(hang_up_often().find("no origin is taking uploads"), std::string::npos);
}

TEST(OriginClient, GoesFromASilentOriginToTheNearestAndSaysHowOldTheBodyIs) {
  io::loop loop;
  std::array<int, 3> statuses{503, 200, 0};  // 0 for silence
  std::vector<std::pair<std::size_t, std::string>> asked;
  std::deque<http::http_server> origins;
  std::vector<std::string> urls;
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    origins.emplace_back(loop, http::http_server_options{.listen = "127.0.0.1:0"},
                         [&, index](const http::request& request, const http::response_handle& reply) {
                           asked.emplace_back(index, request.header("Touchline-Age"));
                           if (statuses.at(index) != 0) {
                             reply.respond({.status = statuses.at(index)});
                           }
                         });
    urls.push_back(fmt::format("http://127.0.0.1:{}", origins.back().port()));
  }
  origin_client client(loop, urls, {}, [] { return credentials{"publisher"}; });
  const auto put = [&] {
    asked.clear();
    client.send({.verb = "PUT", .target = "/", .body = "a", .age_ms = 1000}, [](int, const std::string&) {});
    return harness::run_until(loop, [&] { return !client.busy(); });
  };
  ASSERT_TRUE(put());
  statuses = {200, 0, 200};
  ASSERT_TRUE(put());
  ASSERT_GE(asked.size(), 2U);
  EXPECT_EQ(asked[0].first, 1U);
  EXPECT_EQ(asked[1].first, 0U);
  EXPECT_GE(std::stoi(asked[1].second), 1500);
}

}  // namespace
}  // namespace touchline::publishing
