// A viewer's standby, against scripted edges over HTTPS.
#include <gmock/gmock.h>

#include "cluster/config/certificates.h"
#include "player/viewer.h"
#include "support/scratch_folder.h"
#include "support/scripted_edge.h"
#include "util/files.h"

namespace touchline::player {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::StartsWith;
using touchline::testing::admit;
using touchline::testing::run_until;
using touchline::testing::scripted_edge;

struct certificate_files {
  certificate_files() {
    const cluster::certified_key made = cluster::make_authority();
    const cluster::certified_key issued = cluster::issue_certificate(made, {});
    util::write_file(authority, made.certificate);
    util::write_file(certificate, issued.certificate);
    util::write_file(key, issued.key);
  }

  touchline::testing::scratch_folder folder;
  std::string authority = folder.path() / "ca.pem";
  std::string certificate = folder.path() / "edge.pem";
  std::string key = folder.path() / "edge.key";
};

void serve_five(const http::request& request, http::response_handle response) {
  if (request.path.ends_with("/5.m4s")) {
    response.respond({.body = "video"});
  }
}

/// The viewer joins at `home`, which then falls silent.
struct Standby : ::testing::Test, viewer_observer {
  Standby() {
    home.answer = [&](const http::request& request, http::response_handle response) {
      if (request.verb == http::method::post) {
        admit(response, {home.url(), first.url(), second.url()}, 5);
      }
    };
    live.join("JWT", {"en", "none", "a"});
  }

  std::string join_origin(unsigned /*attempt*/) override { return home.url(); }
  void joined(std::string_view /*session*/, std::string_view /*origin*/, segment_number /*next*/) override {}
  void join_failed(int /*status*/, std::string_view /*detail*/) override {}
  void delivered(const delivery& answer) override { served_by = answer.origin; }
  void undelivered(segment_number /*number*/, int /*status*/, std::string_view /*origin*/) override {}

  static std::string watch_of(const scripted_edge& machine) {
    return fmt::format("/v1/standby?wait=45000&from={}", host_of(machine.url()));
  }

  certificate_files files;
  io::loop loop;
  scripted_edge home{loop, files.certificate, files.key};
  scripted_edge first{loop, files.certificate, files.key};
  scripted_edge second{loop, files.certificate, files.key};
  viewer_group group{loop, "final", {.tls = http::make_tls_client(files.authority)}};
  viewer live{group, *this, player_kind::live};
  std::string served_by;
};

TEST_F(Standby, AnAlarmSendsTheViewerToThatFallbackAndTheNextOneThenWatchesIt) {
  first.answer = [](const http::request& request, http::response_handle response) {
    if (request.path == "/v1/standby") {
      response.respond({.status = 204, .headers = "Touchline-Silent: 1\r\n"});
    }
    serve_five(request, response);
  };
  ASSERT_TRUE(run_until(loop, [&] { return std::ranges::count(second.requests, watch_of(first)) > 0; }));
  EXPECT_EQ(served_by, first.url());
  EXPECT_EQ(first.requests.at(0), watch_of(home));
  EXPECT_THAT(first.requests.at(1), AllOf(StartsWith("/v1/s/T/5.m4s"), HasSubstr("hedge=1")));
}

TEST_F(Standby, WithNoAlarmTheFirstHedgeGoesToTheNextFallback) {
  first.answer = second.answer = serve_five;
  ASSERT_TRUE(run_until(loop, [&] { return !served_by.empty(); }));
  EXPECT_EQ(served_by, second.url());
}

TEST_F(Standby, AFallbackThatDoesNotHoldTheRequestIsNotAskedAgainAndStillTakesHedges) {
  first.answer = [](const http::request& request, http::response_handle response) {
    request.path == "/v1/standby" ? response.respond({.status = 204}) : serve_five(request, response);
  };
  ASSERT_TRUE(run_until(loop, [&] { return !served_by.empty(); }));
  EXPECT_THAT(first.requests, Contains(watch_of(home)).Times(1));
  EXPECT_EQ(served_by, first.url());
}

}  // namespace
}  // namespace touchline::player
