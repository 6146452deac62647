#include "rehearsal/coordinator/resource_sampler.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <ctime>

#include "local/local_cluster.h"

namespace touchline::rehearsal {

std::optional<double> read_metric(std::string_view text, std::string_view name, std::string_view label) {
  std::optional<double> sum;
  for (absl::string_view line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    double value = 0;
    if (absl::ConsumePrefix(&line, {name.data(), name.size()}) && line.find_first_of(" {") == 0 &&
        absl::StrContains(line, {label.data(), label.size()}) &&
        absl::SimpleAtod(line.substr(line.rfind(' ') + 1), &value)) {
      sum = sum.value_or(0) + value;
    }
  }
  return sum;
}

void resource_sampler::growth::take(node_index node, std::optional<double> value) {
  if (value) {
    double& before = last.try_emplace(node, *value).first->second;
    sum = sum.value_or(0) + *value - (*value < before ? 0 : before);
    before = *value;
  }
}

void resource_sampler::scrape() {
  read_own_cluster();
  for (node_index node = 0; node < context_.names.file().nodes.size(); ++node) {
    if (context_.names.file().nodes[node].role != ctl::process_role::etcd) {
      context_.operate(
          "GET", node, "/metrics",
          [this, node, asked_ms = context_.loop.wall_ms()](const http::client_response& response) {
            response.status == 0 ? take_silence(node, asked_ms) : take_metrics(node, response.body);
          });
    }
  }
}

void resource_sampler::take_silence(node_index node, millis asked_ms) {
  constexpr std::size_t max_named = 20;
  const match_facts& facts = context_.workers.facts();
  const auto last = last_stop_.find(node);
  if (facts.under_fault(node, asked_ms, context_.loop.wall_ms()) ||
      (!context_.names.site_of(node) &&
       facts.unnamed_origin_under_fault(asked_ms, context_.loop.wall_ms())) ||
      (last != last_stop_.end() && !stops_[last->second].until_s)) {
    return;
  }
  if (last == last_stop_.end() && last_stop_.size() < max_named) {
    context_.note(fmt::format("{} did not answer at {} s, though no happening held it",
                              context_.names.name(node), facts.second(asked_ms)));
  }
  last_stop_[node] = stops_.size();
  stops_.push_back({.node = node, .at_s = facts.second(asked_ms)});
}

void resource_sampler::take_messages(node_index node, double sent) {
  const millis now_ms = context_.loop.wall_ms() - context_.workers.facts().start_ms();
  const auto [last, is_first] = last_messages_.try_emplace(node);
  const message_reading before = std::exchange(last->second, {now_ms, sent});
  if (is_first) {
    return;
  }
  const double grown = sent - (sent < before.sent ? 0 : before.sent);
  const millis until_ms = std::max(now_ms, before.at_ms + 1);
  for (millis from_ms = std::max<millis>(before.at_ms, 0); from_ms < until_ms;) {
    const auto second = static_cast<std::size_t>(from_ms / 1000);
    const millis to_ms = std::min(until_ms, 1000 * static_cast<millis>(second + 1));
    node_messages_.resize(std::max(node_messages_.size(), second + 1));
    node_messages_[second] +=
        grown * static_cast<double>(to_ms - from_ms) / static_cast<double>(until_ms - before.at_ms);
    from_ms = to_ms;
  }
}

void resource_sampler::take_metrics(node_index node, std::string_view text) {
  if (const auto last = last_stop_.find(node); last != last_stop_.end() && !stops_[last->second].until_s) {
    stops_[last->second].until_s = context_.workers.facts().second(context_.loop.wall_ms());
  }
  if (const auto sent = read_metric(text, "touchline_mesh_messages_total", R"(direction="sent")");
      sent && context_.names.site_of(node) && context_.workers.facts().start_ms() != 0) {
    take_messages(node, *sent);
  }
  composites_.take(node, read_metric(text, "touchline_composites_total"));
  if (const auto admitted = read_metric(text, "touchline_capacity")) {
    capacities_[node] = static_cast<std::uint32_t>(*admitted);
  }
  if (context_.own_cluster == nullptr && timer_.pending()) {
    cpu_s_.take(node, read_metric(text, "process_cpu_seconds_total"));
    rss_mib_[node] = read_metric(text, "process_resident_memory_bytes").value_or(0) / (1 << 20);
  }
}

std::uint32_t resource_sampler::capacity(node_index node) const {
  const auto found = capacities_.find(node);
  return found == capacities_.end() ? context_.settings.network.capacity : found->second;
}

void resource_sampler::read_own_cluster() {
  if (context_.own_cluster != nullptr && timer_.pending()) {
    const local::resource_use use = context_.own_cluster->usage();
    cpu_s_.take(0, use.cpu_s);
    rss_mib_[0] = use.rss_mib;
  }
}

void resource_sampler::begin() {
  take_sample();
}

void resource_sampler::end() {
  read_own_cluster();
  timer_.stop();
}

void resource_sampler::take_sample() {
  const millis next_ms =
      context_.workers.facts().start_ms() + 1000 * static_cast<millis>(samples_.size() + 1);
  timer_.once(std::max<millis>(next_ms - context_.loop.wall_ms(), 0), [this] { take_sample(); });
  // Even seconds fall between two bursts.
  const std::size_t scrape_period_s = context_.names.edges().size() <= 100 ? 2 : 10;
  if (samples_.size() % scrape_period_s == 0) {
    scrape();
  }
  double rss_mib = 0;
  for (const auto& [node, mib] : rss_mib_) {
    rss_mib += mib;
  }
  if (rss_mib > peak_rss_mib_.value_or(0)) {
    peak_rss_mib_ = rss_mib;
  }

  audience_now now = context_.all_workers.audience();
  second_sample& taken = samples_.emplace_back(second_sample{
      .viewers = now.viewers,
      .by_site = std::move(now.by_site),
      .fullest_machine = std::ranges::max(now.by_node),
      .server_cpu_s = cpu_s_.sum,
      .generator_cpu_s = now.cpu_s + static_cast<double>(std::clock()) / CLOCKS_PER_SEC,
      .network = context_.network == nullptr ? network_sample{} : context_.network->take_sample()});
  for (site_id site = 0; site < context_.names.site_count(); ++site) {
    double places = 0;
    double free_places = 0;
    for (const node_index node : context_.names.machines(site)) {
      const std::uint32_t admitted = capacity(node);
      taken.machines_over_capacity += now.by_node[node] > admitted ? 1 : 0;
      places += admitted;
      free_places += context_.healthy(node) ? admitted - std::min(admitted, now.by_node[node]) : 0;
    }
    taken.max_free_share = std::max(taken.max_free_share, free_places / std::max(places, 1.0));
  }
}

}  // namespace touchline::rehearsal
