// How a viewer's session begins and ends.
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "player/viewer.h"
#include "util/json.h"

namespace touchline::player {
namespace {

constexpr millis join_timeout_ms = 1000;
constexpr unsigned attempts_per_round = 4;
constexpr std::size_t max_named_edges = 4;

}  // namespace

void viewer::join(std::string_view member_token, const choice_names& names) {
  join_ = std::make_unique<join_request>();
  join_->headers =
      fmt::format("Authorization: Bearer {}\r\nContent-Type: application/json\r\n", member_token);
  join_->body = util::dump(choice_body(names));
  begin_join();
}

void viewer::begin_join() {
  observer_.join_began();
  send_join(observer_.join_origin(failures_));
}

void viewer::send_join(const std::string& origin) {
  // If every edge seems silent, they are more likely to be slow, and each abandoned join is work wasted.
  const unsigned doublings =
      kind_ == player_kind::released ? 0 : std::min(failures_ / attempts_per_round, 3U);
  if (kind_ != player_kind::live || std::exchange(sent_on_, false) || find_connection(origin) ||
      session_.budget().spend(need::essential)) {
    connect(origin);
  } else if (!connection_ || !connection_->is_open()) {  // or else it asks the edge that last refused it
    timer_.once(session_.budget().wait_ms(need::essential), [this, origin] { send_join(origin); });
    return;
  }
  // A silent request is better than none, so it stays open until another can be paid for.
  const millis timeout_ms =
      std::max(join_timeout_ms << doublings, session_.budget().wait_ms(need::essential));
  send<&viewer::join_answered>({.verb = "POST",
                                .target = fmt::format("/v1/matches/{}/sessions", group_.match()),
                                .headers = join_->headers,
                                .body = join_->body,
                                .timeout_ms = timeout_ms});
}

void viewer::join_answered(const http::client_response& response) {
  if (response.status == 201 && accept_join(response.body)) {
    return;
  }
  const int status = response.status;
  note_join_refusal(response);
  observer_.join_failed(status, status == 0 ? response.error : response.body);
  const bool tries_again = !is_final_refusal(status) && status != 404 && stage_ == stage::joining;
  if (status == 0 || !tries_again || kind_ != player_kind::live) {
    disconnect();
  }
  if (tries_again) {
    retry_join();
  }
}

void viewer::note_join_refusal(const http::client_response& response) {
  std::uint32_t seconds = 0;
  if (join_->retry_after_ms || !absl::SimpleAtoi(std::string(response.header("Retry-After")), &seconds)) {
    return;
  }
  join_->retry_after_ms = millis{seconds} * 1000 + static_cast<millis>(group_.below(1000));
  const util::json problem = util::parse_json(response.body).value_or(nullptr);
  if (kind_ == player_kind::released || !problem.contains("edges")) {
    return;
  }
  for (const util::json& edge : problem["edges"]) {
    if (edge.is_string() && join_->named_edges.size() < max_named_edges) {
      join_->named_edges.insert(join_->named_edges.begin(), http::split_url(edge.get<std::string>()).origin);
    }
  }
}

void viewer::retry_join() {
  sent_on_ = join_->retry_after_ms.has_value();  // an edge has said where to ask, and when
  if (!join_->named_edges.empty()) {
    const std::string origin = std::move(join_->named_edges.back());
    join_->named_edges.pop_back();
    send_join(origin);
    return;
  }
  const bool round_over = ++failures_ % attempts_per_round == 0;
  if (const std::optional<millis> delay_ms = std::exchange(join_->retry_after_ms, std::nullopt)) {
    timer_.once(*delay_ms, [this] { begin_join(); });
  } else {
    timer_.once(round_over ? group_.backoff_ms(failures_ / attempts_per_round) : 0,
                [this] { send_join(observer_.join_origin(failures_)); });
  }
}

bool viewer::accept_join(std::string_view body) {
  const util::json joined = util::parse_json(body).value_or(util::json::object());
  std::string session;
  try {
    session = joined.at("session").get<std::string>();
    has_cdn_ = joined.value("cdn", false);
    next_ = joined.at("next_segment").get<segment_number>();
    hedger_.postpone_standby(joined.value("standby_after_ms", millis{0}));
    if (!session_.open(joined.at("urls").get<std::vector<std::string>>(),
                       joined.value("sites", std::vector<std::string>()))) {
      return false;
    }
    if (const std::string origin =
            reconnections_ ? http::split_url(joined.at("playlist").get<std::string>()).origin : "";
        !origin.empty() && origin != session_.origin()) {
      session_.set_shared_host(host_of(origin));
      session_.urls().move_to(connection_->origin());
    }
  } catch (const util::json::exception&) {
    return false;
  }
  join_.reset();
  failures_ = 0;
  session_.budget().refill();
  sent_on_ = true;
  stage_ = stage::watching;
  if (kind_ == player_kind::stock) {
    next_ -= std::min(next_, stock_lag_segments);
  }
  if (kind_ == player_kind::live) {
    hedger_.machine_assigned();
  }
  observer_.joined(session, session_.origin(), next_);
  request_soon();
  return true;
}

void viewer::attach(const std::vector<std::string>& urls, segment_number next) {
  if (session_.open(urls)) {
    next_ = next;
    sent_on_ = true;
    stage_ = stage::watching;
    observer_.joined({}, session_.origin(), next);
    request_soon();
  }
}

void viewer::leave(bool goodbye) {
  const bool had_joined = std::exchange(stage_, stage::ended) != stage::joining;
  timer_.stop();
  hedger_.close();
  connection_.reset();
  cdn_.reset();
  if (kind_ == player_kind::live) {
    session_.keep_budget(budget_for::writes);
  }
  if (!goodbye) {
    session_.forget_unsent();
  }
  session_.post_acks();
  if (goodbye && had_joined) {
    group_.network().send(session_.origin(),
                          {.verb = "DELETE", .target = session_.path(), .timeout_ms = join_timeout_ms},
                          [](const http::client_response&) {});
  }
}

}  // namespace touchline::player
