// How a viewer's session begins and ends.
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "player/viewer.h"
#include "util/json.h"

namespace touchline::player {
namespace {

constexpr millis join_timeout_ms = 1000;
constexpr unsigned doors_a_round = 4;

}  // namespace

void viewer::join(std::string_view member_token, const choice_names& names) {
  join_ = std::make_unique<join_request>();
  join_->headers =
      fmt::format("Authorization: Bearer {}\r\nContent-Type: application/json\r\n", member_token);
  join_->body = choice_body(names);
  try_join();
}

void viewer::try_join() {
  const std::string target = fmt::format("/v1/matches/{}/sessions", group_.match());
  connect(observer_.door(failures_));
  send<&viewer::join_answered>({.verb = "POST",
                                .target = target,
                                .headers = join_->headers,
                                .body = join_->body,
                                .timeout_ms = join_timeout_ms});
}

void viewer::join_answered(const http::client_response& answer) {
  if (answer.status == 201 && accept_join(answer.body)) {
    return;
  }
  observer_.join_failed(answer.status, answer.status == 0 ? answer.error : answer.body);
  millis delay_ms = ++failures_ % doors_a_round == 0 ? group_.backoff_ms(failures_ / doors_a_round) : 0;
  if (std::uint32_t seconds = 0; absl::SimpleAtoi(std::string(answer.header("Retry-After")), &seconds)) {
    delay_ms = millis{seconds} * 1000 + static_cast<millis>(group_.below(1000));
  }
  if (answer.status / 100 != 4 && stage_ == stage::joining) {
    timer_.once(delay_ms, [this] { try_join(); });
  }
  connection_.reset();
}

bool viewer::accept_join(std::string_view body) {
  const util::json answer = util::parse_json(body).value_or(util::json::object());
  std::string session;
  try {
    session = answer.at("session").get<std::string>();
    next_ = answer.at("next_segment").get<segment_number>();
    if (!session_.open(answer.at("urls").get<std::vector<std::string>>())) {
      return false;
    }
  } catch (const util::json::exception&) {
    return false;
  }
  join_.reset();
  failures_ = 0;
  stage_ = stage::watching;
  if (kind_ == player_kind::stock) {
    next_ -= std::min(next_, stock_lag_segments);
  }
  observer_.joined(session, session_.origin(), next_);
  ask_soon();
  return true;
}

void viewer::attach(const std::vector<std::string>& urls, segment_number next) {
  if (session_.open(urls)) {
    next_ = next;
    stage_ = stage::watching;
    observer_.joined({}, session_.origin(), next);
    ask_soon();
  }
}

void viewer::leave(bool goodbye) {
  const bool had_joined = std::exchange(stage_, stage::ended) != stage::joining;
  timer_.stop();
  connection_.reset();
  if (!goodbye) {
    session_.forget_unsent();
  }
  session_.post_acks();
  if (goodbye && had_joined) {
    group_.side().send(session_.origin(),
                       {.verb = "DELETE", .target = session_.path(), .timeout_ms = join_timeout_ms},
                       [](const http::client_response&) {});
  }
}

}  // namespace touchline::player
