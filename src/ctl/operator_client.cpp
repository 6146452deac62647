#include "ctl/operator_client.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <set>
#include <utility>

#include "io/tls.h"

namespace touchline::ctl {
namespace {

constexpr millis prompt_answer_ms = 250;
constexpr std::size_t max_edges_tried = 3;
/// Totals are readable again within this time, as after the cluster's start or while a bill is stored.
constexpr millis max_retrying_ms = 30'000;

/// The URLs that last kept this process waiting in vain. A command makes many requests, and should wait once.
class silent_nodes {
 public:
  void note(const std::string& url, bool silent) {
    const std::scoped_lock held(lock_);
    urls_.erase(url);
    if (silent) {
      urls_.insert(url);
    }
  }
  bool has(const std::string& url) {
    const std::scoped_lock held(lock_);
    return urls_.contains(url);
  }

 private:
  std::mutex lock_;
  std::set<std::string> urls_;
};

silent_nodes& silent() {
  static silent_nodes known;
  return known;
}

std::vector<std::string> nodes_to_try(const cluster_file& cluster, std::string_view verb) {
  std::vector<std::string> names = cluster.names(process_role::origin);
  std::ranges::stable_partition(
      names, [&](const std::string& name) { return !silent().has(cluster.node(name).url); });
  std::set<std::string> sites;
  for (const node_record& node : cluster.nodes) {
    if (verb == "GET" && node.role == process_role::edge && sites.size() < max_edges_tried &&
        sites.insert(node.site).second) {
      names.push_back(node.name);
    }
  }
  return names;
}

/// One request, at one node after another. With `hedge_ms`, it waits only that long before it asks the next
/// too.
class cluster_call {
 public:
  cluster_call(const cluster_file& cluster, http::client_request request, std::optional<millis> hedge_ms,
               const call_options& how = {})
      : cluster_(cluster),
        request_(request),
        hedge_ms_(hedge_ms),
        authorization_(fmt::format("Authorization: Bearer {}\r\n",
                                   how.as_publisher ? cluster.publisher_token : cluster.operator_token)) {
    request_.headers = authorization_;
    request_.timeout_ms = how.timeout_ms;
  }

  util::json run() {
    next_.once(0, [this] { ask_next(); });
    loop_.run();
    if (refused_) {
      throw refusal(*refused_);
    }
    if (!answer_) {
      throw no_answer("no node could answer. Is the cluster running?" + failures_);
    }
    return *std::move(answer_);
  }

 private:
  void ask_next() {
    if (failed_ == names_.size()) {
      retry_or_stop();
      return;
    }
    if (asked_ == names_.size()) {
      return;
    }
    const node_record& node = cluster_.node(names_[asked_++]);
    client_.send(node.url, request_,
                 [this, &node, sent_ms = loop_.now_ms()](const http::client_response& got) {
                   silent().note(node.url, got.status == 0 && loop_.now_ms() - sent_ms > 1000);
                   if (got.status == 307 &&
                       redirected_to_.empty()) {  // the same write, with the version that it follows
                     const std::string_view location = got.header("Location");
                     request_.target = redirected_to_ =
                         fmt::format("{}?{}", request_.target.substr(0, request_.target.find('?')),
                                     location.substr(location.find('?') + 1));
                     --asked_;
                     ask_next();
                     return;
                   }
                   if (int seconds = 0; absl::SimpleAtoi(std::string(got.header("Retry-After")), &seconds)) {
                     retry_after_ms_ = std::max<millis>(seconds, 1) * 1000;
                   }
                   take(node.name, got.status, got.status == 0 ? got.error : got.body);
                 });
    if (hedge_ms_) {
      next_.once(*hedge_ms_, [this] { ask_next(); });
    }
  }

  void retry_or_stop() {
    const std::optional<millis> wait_ms = std::exchange(retry_after_ms_, std::nullopt);
    if (!wait_ms || request_.verb != "GET" || hedge_ms_ ||
        loop_.now_ms() + *wait_ms > began_ms_ + max_retrying_ms) {
      loop_.stop();
      return;
    }
    asked_ = failed_ = 0;
    failures_.clear();
    next_.once(*wait_ms, [this] { ask_next(); });
  }

  void take(const std::string& name, int status, std::string_view body) {
    util::json parsed = util::parse_json(body).value_or(nullptr);
    const std::string cause =
        parsed.is_object() ? parsed.value("detail", "") : std::string(body.substr(0, 200));
    if (status == 204 || (status / 100 == 2 && parsed.is_object())) {
      answer_ = std::move(parsed);
      loop_.stop();
    } else if (status / 100 == 4) {
      refused_.emplace(name, status, fmt::format("{} answered {}: {}", name, status, cause));
      loop_.stop();
    } else {
      failures_ += fmt::format("\n  {}: {}", name, cause);
      ++failed_;
      ask_next();
    }
  }

  const cluster_file& cluster_;
  http::client_request request_;
  std::optional<millis> hedge_ms_;
  std::string authorization_;
  std::string redirected_to_;
  std::vector<std::string> names_ = nodes_to_try(cluster_, request_.verb);
  std::size_t asked_ = 0;
  std::size_t failed_ = 0;
  std::string failures_;
  std::optional<util::json> answer_;
  std::optional<refusal> refused_;
  std::optional<millis> retry_after_ms_;  // as a node has said in this round
  io::loop loop_;
  millis began_ms_ = loop_.now_ms();
  http::http_client client_{loop_, client_options_for(cluster_)};
  util::timer next_{loop_};
};

}  // namespace

http::http_client_options client_options_for(const cluster_file& cluster) {
  if (cluster.ca_file.empty()) {
    return {};
  }
  const auto tls = http::make_tls_client(cluster.ca_file);
  tls->trust_system_authorities();
  return {tls};
}

std::string present_token(const cluster_file& cluster) {
  return cluster.read_from.empty() ? cluster.operator_token
                                   : read_cluster_file(cluster.read_from).operator_token;
}

cluster_file origins_of(cluster_file file) {
  std::erase_if(file.nodes, [](const node_record& node) { return node.role != process_role::origin; });
  return file;
}

util::json request_cluster(const cluster_file& cluster, std::string_view verb, const std::string& target,
                           std::string_view body, const call_options& how) {
  try {
    return cluster_call(cluster, {.verb = verb, .target = target, .body = body}, std::nullopt, how).run();
  } catch (const refusal& refused) {
    if (refused.status != 401 || present_token(cluster) == cluster.operator_token) {
      throw;
    }
  }
  cluster_file rotated = cluster;
  rotated.operator_token = present_token(cluster);
  return request_cluster(rotated, verb, target, body, how);
}

util::json read_promptly(const cluster_file& cluster, const std::string& target) {
  return cluster_call(cluster, {.target = target}, prompt_answer_ms).run();
}

void for_each_page(const cluster_file& cluster, const std::string& target,
                   const std::function<void(const util::json&)>& visit) {
  for (util::json cursor = 0; !cursor.is_null();) {
    const util::json page = request_cluster(cluster, "GET", target + "&cursor=" + cursor.dump());
    visit(page);
    cursor = page.at("next");
  }
}

std::uint64_t match_version(const cluster_file& origins, const std::string& match) {
  const util::json listed = request_cluster(origins, "GET", "/v1/matches");
  std::uint64_t version = 0;
  for (const util::json& each : listed.at("matches")) {
    version = each.at("match") == match ? each.value("version", version) : version;
  }
  return version;
}

}  // namespace touchline::ctl
