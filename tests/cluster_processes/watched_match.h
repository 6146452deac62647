// A cluster of real processes with one viewer, for tests of preferences and impressions.
#pragma once

#include <sys/resource.h>

#include "support/live_match.h"
#include "util/files.h"

namespace touchline::testing {

constexpr std::string_view other_choice = R"({"language":"es","stats":"radar","sponsor":"kestrel"})";

/// One viewer, who has been sent every segment of a short match and has acknowledged the first.
class watched_match {
 public:
  static constexpr segment_number segments = 4;

  watched_match(std::uint32_t sites, std::uint32_t machines)
      : watched_match({.sites = sites, .machines = machines, .capacity = 100}) {}
  explicit watched_match(local::local_cluster_options options) : cluster(std::move(options)) {
    cluster.create_match("final");
    for (segment_number number = 0; number < segments; ++number) {
      cluster.publish_segment("final", number, "video", wall_ms() + number);
    }
    const std::string url = cluster.join("s0-m0", "final").at("urls").at(0);
    path_ = http::split_url(url).target;
    for (segment_number number = 0; number < segments; ++number) {
      receipts_.push_back(receipt_in(http("GET", fmt::format("{}/{}.m4s", url, number))));
    }
    EXPECT_EQ(acknowledge("s0-m0", 0), 200);
  }

  [[nodiscard]] std::string url_at(const std::string& edge) const { return cluster.url(edge) + path_; }
  [[nodiscard]] const std::string& receipt(segment_number number) const { return receipts_.at(number); }
  static std::string receipt_in(const answer& got) { return testing::receipt_in(got.body); }
  [[nodiscard]] answer ask(const std::string& edge, std::string_view verb, const std::string& resource,
                           std::string_view body = {}) const {
    return http(verb, cluster.url(edge) + path_ + resource, {}, body);
  }
  [[nodiscard]] int acknowledge(const std::string& edge, segment_number number) const {
    return ask(edge, "POST", "/acks", util::dump({{"receipts", {receipts_.at(number)}}})).status;
  }
  /// Once the node's totals cover this moment.
  [[nodiscard]] util::json total_at(const std::string& node) const {
    const millis since_ms = wall_ms();
    util::json totals;
    const bool covered = eventually([&] {
      totals = cluster.operate(node, "/v1/matches/final/impressions").json();
      return totals.contains("complete_as_of") && totals["complete_as_of"] >= since_ms;
    });
    return covered ? totals["total"] : totals;
  }
  [[nodiscard]] std::string sponsor_at(const std::string& edge) const {
    const answer got = ask(edge, "GET", "/preferences");
    return got.status == 200 ? got.json()["sponsor"].get<std::string>() : got.body;
  }
  [[nodiscard]] bool logged(const std::string& node, std::string_view words) const {
    return util::read_file(cluster.log_file(node)).find(words) != std::string::npos;
  }
  [[nodiscard]] std::filesystem::path data_of(const std::string& node) const {
    return cluster.file().node(node).data_dir;
  }
  /// Writes beyond this offset in any file fail, as they do on a full disk.
  void limit_files(const std::string& node, rlim_t bytes) const {
    const rlimit limit{bytes, RLIM_INFINITY};
    ASSERT_EQ(prlimit(cluster.file().node(node).pid, RLIMIT_FSIZE, &limit, nullptr), 0);
  }

  running_cluster cluster;

 private:
  std::string path_;
  std::vector<std::string> receipts_;
};

}  // namespace touchline::testing
