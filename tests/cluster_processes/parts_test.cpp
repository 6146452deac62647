// Segments uploaded in parts to real origins, and what a viewer gets of them.
#include "support/parts.h"

#include <gmock/gmock.h>
#include <openssl/evp.h>

#include <csignal>
#include <cstdlib>

#include "cluster_processes/watched_match.h"
#include "player/viewer_segment.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;

/// A chunked PUT that the test feeds by hand.
class upload {
 public:
  upload(const running_cluster& cluster, std::string_view origin, segment_number number, millis time_ms,
         std::string_view headers = "Touchline-Parts: 4\r\n")
      : connection_(loop_, cluster.url(origin)) {
    connection_.send({.verb = "PUT",
                      .target = fmt::format("/v1/matches/final/segments/{}", number),
                      .headers = fmt::format("Authorization: Bearer {}\r\nTouchline-Time: {}\r\n{}",
                                             cluster.file().publisher_token, time_ms, headers),
                      .timeout_ms = 60'000,
                      .chunked = true},
                     [this](const http::client_response& response) {
                       got_ = {response.status, std::string(response.body)};
                     });
  }

  void send(std::string_view bytes, bool last = false) {
    connection_.send_chunk(bytes, last);
    run();
  }
  answer await() {
    eventually([this] { return run(), !connection_.busy(); });
    return got_;
  }
  answer finish(std::string_view bytes) {
    send(bytes, true);
    return await();
  }

 private:
  void run() {
    loop_.after(20, [this] { loop_.stop(); });
    loop_.run();
  }

  io::loop loop_;
  http::http_connection connection_;
  answer got_;
};

std::string pbkdf2(std::string_view bytes, std::string_view descriptor, int rounds) {
  std::string key(32, '\0');
  PKCS5_PBKDF2_HMAC(bytes.data(), static_cast<int>(bytes.size()),
                    reinterpret_cast<const unsigned char*>(descriptor.data()),
                    static_cast<int>(descriptor.size()), rounds, EVP_sha256(), 32,
                    reinterpret_cast<unsigned char*>(key.data()));
  return util::to_hex(key);
}

/// These tests do several things between two parts, which a slow host cannot do in the usual time. The
/// simulated origins and the rehearsal check that time.
struct slow_encoder_allowance {
  // NOLINTBEGIN(concurrency-mt-unsafe)
  slow_encoder_allowance() { setenv("TOUCHLINE_TUNABLES", "abandoned_after_ms=5000", 1); }
  ~slow_encoder_allowance() { unsetenv("TOUCHLINE_TUNABLES"); }
  // NOLINTEND(concurrency-mt-unsafe)
};

class Parts : public ::testing::Test {
 protected:
  void SetUp() override {
    cluster.create_match("final");
    session = cluster.join("s0-m0", "final")["urls"][0];
  }

  [[nodiscard]] std::string segment(segment_number number) const {
    answer got;
    eventually([&] { return (got = http("GET", fmt::format("{}/{}.m4s", session, number))).status == 200; });
    return got.body;
  }
  [[nodiscard]] std::string receipt_of_part(segment_number number, int index) const {
    const std::string url = fmt::format("{}/{}.m4s?part={}", session, number, index);
    answer got;
    EXPECT_TRUE(eventually([&] { return (got = http("GET", url)).status == 200; }));
    return receipt_in(got.body);
  }
  /// The catalogue's cost is 10, so four parts get 2, 3, 2 and 3 rounds.
  void expect_parts(segment_number number, std::size_t count, std::string_view in_descriptor = "") const {
    const std::string body = segment(number);
    const auto got = player::split_segment(body);
    ASSERT_TRUE(got);
    std::vector<std::string> proofs;
    proofs.reserve(count);
    for (std::size_t index = 0; index < count; ++index) {
      proofs.push_back(pbkdf2(nth_part(index), got->descriptor, index % 2 == 0 ? 2 : 3));
    }
    EXPECT_EQ(got->base, first_parts(count));
    EXPECT_EQ(got->proof, fmt::format("{}", fmt::join(proofs, ",")));
    EXPECT_THAT(std::string(got->descriptor), HasSubstr(std::string(in_descriptor)));
  }
  /// Until a viewer who waits for the open segment has had that many parts composited.
  void await_composited(int parts) const {
    ASSERT_TRUE(eventually([&] {
      http("GET", session + "/0.m4s?wait=100");
      return cluster.operate("s0-m0", "/metrics")
                 .body.find(fmt::format("touchline_part_composites_total {}\n", parts)) != std::string::npos;
    }));
  }

  slow_encoder_allowance allowance;
  running_cluster cluster{1, 1};
  std::string session;
  millis time_ms = wall_ms();
};

TEST_F(Parts, AreCompositedAsTheyComeAndAChangeInMidSegmentShows) {
  upload put(cluster, "origin0", 0, time_ms);
  put.send(nth_part(0) + nth_part(1).substr(0, 5));
  await_composited(1);
  cluster.publish_events("final",
                         fmt::format(R"({{"seq":1,"time":{},"type":"goal","team":"home"}})", time_ms));
  ASSERT_EQ(put_preferences(session, other_choice).status, 200);
  put.send(nth_part(1).substr(5) + nth_part(2));
  EXPECT_EQ(put.finish(nth_part(3)).status, 201);
  expect_parts(0, 4, R"("sponsor":"kestrel","feed_seq":0,)");
  EXPECT_EQ(upload(cluster, "origin1", 0, time_ms).finish(first_parts(4)).status, 200);
  EXPECT_EQ(upload(cluster, "origin1", 1, time_ms + 1).finish(first_parts(4)).status, 201);
  expect_parts(1, 4, R"("feed_seq":1,)");
}

TEST_F(Parts, AreStreamedAsTheyComeWithTheReceiptLast) {
  upload put(cluster, "origin0", 0, time_ms);
  put.send(nth_part(0));
  await_composited(1);
  io::loop loop;
  const http::url_parts url = http::split_url(session + "/0.m4s?stream=1&wait=0");
  http::http_connection viewer(loop, url.origin);
  std::string body;
  const auto gather = [&body](const http::client_response& piece) { body += piece.body; };
  const auto has_come = [&](std::string_view bytes) {
    return eventually([&] {
      loop.after(20, [&loop] { loop.stop(); });
      loop.run();
      return body.find(bytes) != std::string::npos;
    });
  };
  viewer.send({.target = url.target, .timeout_ms = 60'000}, gather, gather);
  ASSERT_TRUE(has_come(nth_part(0)) && has_come("free"));
  put.send(nth_part(1) + nth_part(2));
  ASSERT_TRUE(has_come(nth_part(2)));
  EXPECT_EQ(receipt_in(body), "");
  EXPECT_EQ(put.finish(nth_part(3)).status, 201);
  ASSERT_TRUE(has_come("arrived"));

  const auto stream = player::split_stream(body);
  ASSERT_TRUE(stream);
  ASSERT_EQ(stream->parts.size(), 4);
  for (std::size_t index = 0; const player::segment_parts& part : stream->parts) {
    EXPECT_EQ(part.base, nth_part(index++));
  }
  EXPECT_EQ(player::read_viewer_box(stream->last_viewer_json)->receipt, receipt_in(segment(0)));
}

TEST_F(Parts, EarnThoughTheEncoderSendsFewerThanItDeclares) {
  for (segment_number number = 0; number < 2; ++number) {
    ASSERT_EQ(upload(cluster, "origin0", number, time_ms + number).finish(first_parts(3)).status, 201);
  }
  upload put(cluster, "origin0", 2, time_ms + 2);
  put.send(first_parts(3));
  EXPECT_EQ(receipt_of_part(2, 1), "");
  EXPECT_NE(receipt_of_part(2, 2), "");
}

TEST_F(Parts, OneThatEndsBeforeItsDeclaredLastPartEarnsWithTheNext) {
  upload put(cluster, "origin0", 0, time_ms);
  put.send(first_parts(2));
  EXPECT_EQ(receipt_of_part(0, 0), "");
  EXPECT_EQ(receipt_of_part(0, 1), "");
  ASSERT_EQ(put.finish("").status, 201);
  ASSERT_EQ(upload(cluster, "origin0", 1, time_ms + 1).finish(first_parts(4)).status, 201);
  const util::json receipts = util::json::array({receipt_of_part(1, 0), receipt_of_part(1, 3)});
  answer got;
  EXPECT_TRUE(eventually([&] {
    return (got = http("POST", session + "/acks", {}, util::dump({{"receipts", receipts}}))).status == 200;
  }));
  EXPECT_EQ(got.json()["acked"], util::json::array({0, 1}));
}

TEST_F(Parts, AQuarterEarnsNothingAfterTwoShortSegments) {
  for (segment_number number = 0; number < 2; ++number) {
    ASSERT_EQ(upload(cluster, "origin0", number, time_ms + number).finish(nth_part(0)).status, 201);
  }
  upload put(cluster, "origin0", 2, time_ms + 2);
  put.send(first_parts(2));
  EXPECT_EQ(receipt_of_part(2, 0), "");
  ASSERT_EQ(put.finish(nth_part(2) + nth_part(3)).status, 201);
  EXPECT_NE(receipt_of_part(2, 3), "");
}

TEST_F(Parts, AChunkedBodyWithoutTheHeaderIsOneWholeSegment) {
  upload put(cluster, "origin0", 0, time_ms, "");
  put.send(first_parts(2));
  EXPECT_EQ(put.finish(nth_part(2)).status, 201);
  const std::string body = segment(0);
  const auto got = player::split_segment(body).value();
  EXPECT_EQ(got.proof, pbkdf2(first_parts(3), got.descriptor, 10));
  for (const char* parts : {"0", "33", "four"}) {
    const answer refused =
        upload(cluster, "origin0", 1, time_ms + 1, fmt::format("Touchline-Parts: {}\r\n", parts))
            .finish("video");
    EXPECT_EQ(refused.status, 400);
    EXPECT_THAT(refused.body, HasSubstr("Touchline-Parts"));
  }
}

TEST_F(Parts, TogetherKeepToTheLimitOfASegment) {
  upload put(cluster, "origin0", 0, time_ms);
  put.send(first_parts(1));
  await_composited(1);
  put.send(mdat(std::string(std::size_t{8} << 20, 'v')));
  EXPECT_EQ(put.await().status, 413);
  expect_parts(0, 1);
}

TEST_F(Parts, OutliveTheOriginThatTookThem) {
  upload put(cluster, "origin0", 0, time_ms);
  put.send(first_parts(1));
  await_composited(1);
  cluster.kill("origin0");
  EXPECT_EQ(upload(cluster, "origin1", 0, time_ms).finish(first_parts(4, "rival")).status, 409);
  EXPECT_EQ(upload(cluster, "origin2", 0, time_ms).finish(first_parts(4)).status, 201);
  expect_parts(0, 4);
}

TEST_F(Parts, CloseShortWhenTheirOriginFreezesAndStaySoWhenItWakes) {
  upload put(cluster, "origin0", 0, time_ms);
  put.send(first_parts(2));
  await_composited(2);
  cluster.signal("origin0", SIGSTOP);
  put.send(nth_part(2) + nth_part(3), true);
  expect_parts(0, 2);
  cluster.signal("origin0", SIGCONT);
  const answer late = put.await();
  EXPECT_EQ(late.status, 409);
  EXPECT_EQ(late.json()["parts_kept"], 2);
  EXPECT_EQ(late.json()["expected"], 1);
  expect_parts(0, 2);
}

TEST_F(Parts, OfARivalThatDiesAreNotAddedToAnothersFirstPart) {
  upload put(cluster, "origin0", 0, time_ms);
  put.send(first_parts(1));
  await_composited(1);
  cluster.signal("origin1", SIGSTOP);  // so that it reads the parts and the end of the connection at once
  upload(cluster, "origin1", 0, time_ms).send(first_parts(3, "rival"));
  cluster.signal("origin1", SIGCONT);
  expect_parts(0, 1);
}

TEST_F(Parts, CloseShortWithoutTheHalfPartOfAnEncoderThatDied) {
  upload(cluster, "origin0", 0, time_ms).send(first_parts(3) + nth_part(3).substr(0, 10));
  expect_parts(0, 3);
  cluster.publish_segment("final", 1, "video", time_ms + 1);
  EXPECT_TRUE(segment(1).ends_with("video"));
}

}  // namespace
}  // namespace touchline::testing
