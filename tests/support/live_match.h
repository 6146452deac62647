// A match that is played against a running cluster, with viewers who note every answer that they get.
#pragma once

#include <absl/strings/str_split.h>

#include <atomic>
#include <list>
#include <mutex>

#include "model/types.h"
#include "support/running_cluster.h"

namespace touchline::testing {

/// The sum of a node's series whose name and labels start with `series`.
inline double metric(const running_cluster& cluster, std::string_view node, const std::string& series) {
  const std::vector<std::string> lines = absl::StrSplit(cluster.operate(node, "/metrics").body, '\n');
  double sum = 0;
  for (const std::string& line : lines) {
    sum += line.starts_with(series) ? std::stod(line.substr(line.rfind(' '))) : 0;
  }
  return sum;
}

/// Follows redirects and stays there, but has no fallbacks: any other answer than 200 or 204 is a failure.
class loyal_viewer {
 public:
  explicit loyal_viewer(const util::json& joined)
      : next(joined.at("next_segment").get<segment_number>()), url_(joined.at("urls").at(0)) {}

  [[nodiscard]] std::string url() const {
    const std::scoped_lock hold(lock_);
    return url_;
  }

  std::atomic<segment_number> next;
  std::atomic<int> failures = 0;
  std::atomic<int> moves = 0;
  std::atomic<int> plain = 0;

 private:
  void ask() {
    const answer got = http("GET", fmt::format("{}/{}.m4s?wait=500", url(), next.load()));
    if (got.status == 200) {
      plain += static_cast<int>(got.body.find(R"("plain":true)") != std::string::npos);
      ++next;
    } else if (got.status == 307) {
      const std::string& location = got.headers.at("Location");
      const std::scoped_lock hold(lock_);
      url_ = location.substr(0, location.rfind('/', location.find(".m4s")));
      ++moves;
    } else if (got.status != 204) {
      ++failures;
      std::cerr << "a viewer got " << got.status << ": " << got.body << "\n";
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
  }

  mutable std::mutex lock_;
  std::string url_;
  std::jthread thread_{[this](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      ask();
    }
  }};
};

class live_match {
 public:
  explicit live_match(running_cluster& cluster) : cluster_(cluster) {
    cluster_.create_match("final");
    publish();
  }

  /// Seats one viewer on each of these machines.
  void place_viewers(const std::vector<std::string>& machines) {
    for (const std::string& machine : machines) {
      util::json joined;
      // Joins go to the owner of their combination until it has its share, so the misplaced ones stay a
      // while.
      std::vector<std::string> sessions;
      const bool placed = eventually([&] {
        joined = cluster_.join(machine, "final");
        return cluster_.node_at(sessions.emplace_back(joined.at("urls").at(0))) == machine;
      });
      sessions.pop_back();
      for (const std::string& misplaced : sessions) {
        http("DELETE", misplaced);
      }
      if (!placed) {
        throw std::runtime_error("no join was placed on " + machine);
      }
      viewers.emplace_back(joined);
    }
  }

  /// Publishes segments, each once every viewer has the one before. False if one never got it.
  [[nodiscard]] bool play(int segments) {
    const auto all_have_it = [&] {
      return std::ranges::all_of(viewers, [&](const loyal_viewer& viewer) { return viewer.next == next_; });
    };
    for (; segments > 0; --segments) {
      publish();
      if (!eventually(all_have_it)) {
        return false;
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(300));
    }
    return true;
  }

  [[nodiscard]] int total(std::atomic<int> loyal_viewer::* count) const {
    int sum = 0;
    for (const loyal_viewer& viewer : viewers) {
      sum += viewer.*count;
    }
    return sum;
  }

  std::list<loyal_viewer> viewers;

 private:
  void publish() {
    cluster_.publish_segment("final", next_, fmt::format("video {}", next_));
    ++next_;
  }

  running_cluster& cluster_;
  segment_number next_ = 0;
};

}  // namespace touchline::testing
