#include "origin/etcd/leader_monitor.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "cluster/origin_timings.h"
#include "cluster/regions.h"
#include "util/json.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

constexpr millis slow_ms = 100;
/// How long sampling goes on after the last reason for it.
constexpr millis watch_ms = 3000;
constexpr millis move_timeout_ms = 2000;
/// One slow flush is not worth an election.
constexpr int verdicts_needed = 2;
constexpr double min_speedup = 4;

/// What follows `start` on the line that begins with it, as far as `end`.
absl::string_view value_after(std::string_view metrics, std::string_view start, char end = '\n') {
  const std::size_t found = metrics.find(fmt::format("\n{}", start));
  const std::string_view rest =
      found == std::string_view::npos ? "" : metrics.substr(found + 1 + start.size());
  const std::string_view value = rest.substr(0, rest.find(end));
  return {value.data(), value.size()};
}

std::optional<double> mean_flush_ms(const member_sample& before, const member_sample& after) {
  return after.id != 0 && after.id == before.id && after.flushes > before.flushes
             ? std::optional(1000 * (after.flush_seconds - before.flush_seconds) /
                             (after.flushes - before.flushes))
             : std::nullopt;
}

}  // namespace

member_sample read_member_sample(std::string_view metrics) {
  member_sample read{.leads = value_after(metrics, "etcd_server_is_leader ") == "1"};
  const bool whole =
      absl::SimpleHexAtoi(value_after(metrics, R"(etcd_server_id{server_id=")", '"'), &read.id) &&
      absl::SimpleAtod(value_after(metrics, "etcd_disk_wal_fsync_duration_seconds_count "), &read.flushes) &&
      absl::SimpleAtod(value_after(metrics, "etcd_disk_wal_fsync_duration_seconds_sum "),
                       &read.flush_seconds);
  return whole ? read : member_sample{};
}

std::optional<std::size_t> better_leader(const std::vector<member_sample>& before,
                                         const std::vector<member_sample>& after) {
  std::optional<double> leaders_ms;
  std::optional<std::pair<double, std::size_t>> best;
  for (std::size_t place = 0; place < std::min(before.size(), after.size()); ++place) {
    const std::optional<double> mean_ms = mean_flush_ms(before[place], after[place]);
    if (after[place].leads) {
      leaders_ms = mean_ms;
    } else if (mean_ms && (!best || *mean_ms < best->first)) {
      best = {*mean_ms, place};
    }
  }
  return leaders_ms && best && *leaders_ms > std::max<double>(slow_ms, min_speedup * best->first)
             ? std::optional(best->second)
             : std::nullopt;
}

bool is_fit_to_lead(const member_sample& before, const member_sample& after) {
  return mean_flush_ms(before, after).value_or(slow_ms) < slow_ms / 2.0;
}

leader_monitor::leader_monitor(io::loop& loop, const cluster::node_settings& settings,
                               const cluster::map_view& view, http::http_client_options client)
    : loop_(loop), view_(view), writers_(loop, view), http_(loop, std::move(client)), next_round_(loop) {
  for (const cluster::etcd_member_address& member : settings.etcd_members) {
    members_.push_back(member.client_url);
  }
}

void leader_monitor::set_endpoints(const std::vector<std::string>& urls) {
  if (std::exchange(members_, urls) != urls) {
    next_round_.stop();
    after_.clear();
    leader_.reset();
  }
}

void leader_monitor::note_answer(millis took_ms, std::int64_t term) {
  if (term > term_) {
    term_ = term;
    leader_.reset();
  }
  if (took_ms > slow_ms + cluster::origin_timings(view_.map()).etcd_read_ms) {
    watch();
  }
}

void leader_monitor::note_video_write(node_id origin) {
  writers_.note(origin);
  if (origin != view_.self() || !wants_own_member()) {
    return;
  }
  if (leader_ && own_fit_id_ && next_round_.pending()) {
    log::info("etcd's leader is far from the encoders, and is asked to hand over",
              {{"member", members_.at(*leader_)}});
    move(*leader_, *own_fit_id_);
    next_round_.stop();  // it would still show the old leader
  } else {
    watch();
  }
}

bool leader_monitor::wants_own_member() const {
  if (view_.voters().size() != members_.size() || cluster::region_count(view_.map()) < 2) {
    return false;
  }
  return writers_.favour_own_member(leader_ ? std::optional(view_.voters().at(*leader_)) : std::nullopt);
}

void leader_monitor::watch() {
  watch_until_ms_ = loop_.now_ms() + watch_ms;
  if (members_.size() > 1 && !next_round_.pending()) {
    after_.clear();
    own_fit_id_.reset();
    sample();
  }
}

void leader_monitor::sample() {
  const millis round_ms = cluster::origin_timings(view_.map()).member_sample_ms;
  before_ = std::exchange(after_, std::vector<member_sample>(members_.size()));
  for (std::size_t place = 0; place < members_.size(); ++place) {
    http_.send(members_[place], {.target = "/metrics", .timeout_ms = round_ms},
               [this, place](const http::client_response& response) {
                 if (place < after_.size()) {
                   after_[place] = read_member_sample(response.body);
                 }
               });
  }
  next_round_.once(round_ms, [this] { judge(); });
}

void leader_monitor::judge() {
  const auto leading = std::ranges::find_if(after_, &member_sample::leads);
  leader_ = leading == after_.end() ? std::nullopt : std::optional(leading - after_.begin());
  const std::optional<std::size_t> better = better_leader(before_, after_);
  verdicts_ = better ? verdicts_ + 1 : 0;
  if (better && verdicts_ == verdicts_needed) {
    verdicts_ = 0;
    log::warn("etcd's leader has a slow disk, and is asked to hand over",
              {{"member", members_.at(*leader_)}});
    move(*leader_, after_[*better].id);
  }
  const auto own =
      static_cast<std::size_t>(std::ranges::find(view_.voters(), view_.self()) - view_.voters().begin());
  if (own < before_.size() && after_[own].flushes != before_[own].flushes) {
    own_fit_id_ = is_fit_to_lead(before_[own], after_[own]) ? std::optional(after_[own].id) : std::nullopt;
  }
  if (loop_.now_ms() < watch_until_ms_) {
    sample();
  }
}

// Only the leader obeys, so it does no harm that every origin asks.
void leader_monitor::move(std::size_t from, std::uint64_t to) {
  http_.send(members_.at(from),
             {.verb = "POST",
              .target = "/v3/maintenance/transfer-leadership",
              .body = util::dump({{"targetID", std::to_string(to)}}),
              .timeout_ms = move_timeout_ms},
             [](const http::client_response& /*response*/) {});
}

}  // namespace touchline::origin
