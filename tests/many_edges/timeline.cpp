#include "many_edges/timeline.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <numeric>

#include "util/metrics.h"

namespace touchline::testing {
namespace {

struct column {
  std::string_view name;
  bool shows_most = false;  // of its seconds, and not their mean
};

constexpr std::array columns = std::to_array<column>(
    {{"sent%"},         {"plain%"},    {"late%"},   {"overdue%", true}, {"totals_s", true},
     {"messages"},      {"health"},    {"ledger"},  {"placement"},      {"assembly"},
     {"feed"},          {"other"},     {"origin"},  {"links"},          {"most_links", true},
     {"dials"},         {"node_pk"},   {"view_pk"}, {"drop%"},          {"view_dials"},
     {"hedges"},        {"displaced"}, {"asks"},    {"moves"},          {"lapsed"},
     {"no_feed", true}, {"viewers"},   {"places"},  {"limit"},          {"panic%"},
     {"door%"},         {"window_kb"}});

/// A bulk channel counts with the one that it serves.
std::string_view column_of(const rpc::channel_info& channel) {
  const std::string_view name = channel.name.substr(0, channel.name.find('_'));
  return name == "origin" || std::ranges::count(columns, name, &column::name) == 0 ? "other" : name;
}

/// All the simulated nodes count into this process's one registry.
class process_metrics {
 public:
  [[nodiscard]] double sum(std::string_view name, std::initializer_list<std::string_view> labels = {}) const {
    double total = 0;
    for (const std::string_view line : lines_) {
      if (line.starts_with(name) && std::ranges::all_of(labels, [line](auto each) {
            return line.find(each) != std::string_view::npos;
          })) {
        total += std::stod(std::string(line.substr(line.rfind(' '))));
      }
    }
    return total;
  }

 private:
  std::vector<std::string> lines_ = absl::StrSplit(util::metrics_text(), '\n');
};

double value_of(const figures& all, std::string_view name) {
  const auto found = all.find(name);
  return found == all.end() ? 0 : found->second;
}

}  // namespace

timeline::timeline(edge_network& servers, const audience& viewers)
    : servers_(servers), viewers_(viewers), counters_(read_counters()) {}

figures timeline::read_counters() const {
  const process_metrics metrics;
  const audience_counts& seen = viewers_.counts();
  const node_id edges = servers_.edge_count();
  figures all{{"segments", seen.segments},
              {"plain", seen.plain},
              {"late", seen.late},
              {"view_dials", seen.dials},
              {"hedges", seen.hedges},
              {"displaced", metrics.sum("touchline_displaced_total")},
              {"asks", metrics.sum("touchline_placement_asks_total")},
              {"moves", metrics.sum("touchline_moves_total")},
              {"lapsed", metrics.sum("touchline_ledger_lapsed_rounds_total")}};
  for (std::size_t rank = 0; rank < rpc::channels.size(); ++rank) {
    const rpc::channel_info& channel = rpc::channels.at(rank);
    double by_origins = 0;
    for (node_id origin = edges; origin < edges + edge_network::origin_count; ++origin) {
      by_origins += static_cast<double>(servers_.mesh_counts(origin).frames.at(rank));
    }
    const double by_edges =
        metrics.sum("touchline_mesh_messages_total", {fmt::format("\"{}\"", channel.name), "\"sent\""}) -
        by_origins;
    all[std::string(column_of(channel))] += by_edges;
    all["messages"] += by_edges;
    all["origin"] += by_origins * edges / edge_network::origin_count;  // the mean origin's
  }
  for (node_id edge = 0; edge < edges; ++edge) {
    const packet_counts& packets = servers_.host(edge).counts;
    all["dials"] += static_cast<double>(servers_.mesh_counts(edge).dials);
    all["node_pk"] += static_cast<double>(packets.of_nodes);
    all["view_pk"] += static_cast<double>(packets.of_viewers);
    all["dropped"] += static_cast<double>(packets.dropped);
  }
  for (auto& [name, total] : all) {
    total /= edges;
  }
  return all;
}

void timeline::read_gauges(figures& second) const {
  const double edges = servers_.edge_count();
  for (node_id edge = 0; edge < servers_.edge_count(); ++edge) {
    const edge_network::edge_figures its = servers_.figures(edge);
    const auto links = static_cast<double>(servers_.mesh_counts(edge).links);
    second["links"] += links / edges;
    second["most_links"] = std::max(second["most_links"], links);
    second["places"] += its.places / edges;
    second["limit"] += its.limit / edges;
    second["panic%"] += its.panicking ? 100 / edges : 0;
    second["door%"] += 100 * its.door_share / edges;
    second["window_kb"] += its.window_bytes / 1000 / edges;
    second["no_feed"] += its.has_feed ? 0 : 1;
  }
  const double viewers = std::max(static_cast<double>(viewers_.counts().admitted), 1.0) / edges;
  const double wanted = viewers * 1000 / segment_period_ms;
  second["viewers"] = viewers;
  second["sent%"] = 100 * second["segments"] / wanted;
  second["plain%"] = 100 * second["plain"] / wanted;
  second["late%"] = 100 * second["late"] / wanted;
  second["overdue%"] = 100 * static_cast<double>(viewers_.overdue()) / edges / viewers;
  second["drop%"] = 100 * second["dropped"] / std::max(second["node_pk"] + second["view_pk"], 1.0);
}

void timeline::check_totals(figures& second) {
  const millis now_ms = servers_.viewers_clock().wall_ms();
  confirmed_by_ms_[now_ms] = viewers_.counts().confirmed;
  const std::optional<sessions::totals> totals = servers_.totals();
  second["totals_s"] =
      static_cast<double>(now_ms - (totals ? totals->complete_as_of_ms : confirmed_by_ms_.begin()->first)) /
      1000;
  if (totals) {
    const std::uint64_t counted = std::reduce(totals->by_sponsor.begin(), totals->by_sponsor.end());
    const auto after = confirmed_by_ms_.upper_bound(totals->complete_as_of_ms);
    const std::uint64_t least = after == confirmed_by_ms_.begin() ? 0 : std::prev(after)->second;
    wrong_totals += counted < least || counted > viewers_.counts().acknowledged ? 1 : 0;
  }
}

void timeline::run_s(std::size_t seconds) {
  for (; seconds > 0; --seconds) {
    servers_.world().run_for(1000);
    const figures before = std::exchange(counters_, read_counters());
    figures& second = seconds_.emplace_back();
    for (const auto& [name, total] : counters_) {
      second[name] = total - value_of(before, name);
    }
    read_gauges(second);
    check_totals(second);
  }
}

double timeline::mean(std::string_view name, std::size_t from_s, std::size_t to_s) const {
  double sum = 0;
  for (std::size_t second = from_s; second < to_s; ++second) {
    sum += value_of(seconds_.at(second), name);
  }
  return sum / static_cast<double>(to_s - from_s);
}

double timeline::most(std::string_view name, std::size_t from_s, std::size_t to_s) const {
  double highest = 0;
  for (std::size_t second = from_s; second < to_s; ++second) {
    highest = std::max(highest, value_of(seconds_.at(second), name));
  }
  return highest;
}

std::string timeline::heading() {
  std::string text = fmt::format("{:<18}", "");
  for (const column& each : columns) {
    text += fmt::format(" {:>5}", each.name);
  }
  return text;
}

std::string timeline::row(std::string_view label, std::size_t from_s, std::size_t to_s) const {
  std::string text = fmt::format("{:>3}-{:<3} {:<10}", from_s, to_s, label);
  for (const column& each : columns) {
    const double value = each.shows_most ? most(each.name, from_s, to_s) : mean(each.name, from_s, to_s);
    text +=
        fmt::format(" {:>{}.{}f}", value, std::max<std::size_t>(each.name.size(), 5), value < 99.95 ? 1 : 0);
  }
  return text;
}

}  // namespace touchline::testing
