#include "publishing/origin_client.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <utility>

#include "util/json.h"
#include "util/log.h"

namespace touchline::publishing {
namespace {

constexpr millis silence_ms = 500;
constexpr millis max_patience_ms = 3000;
/// Between attempts, once every origin has failed.
constexpr millis pause_ms = 150;
constexpr millis max_pause_ms = 600;
/// An attempt is given up after this much silence.
constexpr millis max_silence_ms = 10'000;
constexpr millis max_attempt_ms = 600'000;
constexpr millis progress_period_ms = 25;
constexpr std::size_t failures_between_warnings = 60;

}  // namespace

problem read_problem(std::string_view body) {
  util::json members = util::parse_json(body).value_or(nullptr);
  if (!members.is_object() || !members["detail"].is_string()) {
    return {"is that an origin's address?"};
  }
  const util::json expected = members["expected"];
  return {members["detail"].get<std::string>(),
          expected.is_number_unsigned() ? std::optional(expected.get<std::uint64_t>()) : std::nullopt,
          members.value("parts_kept", 0U)};
}

origin_client::origin_client(io::loop& owner, const std::vector<std::string>& origins,
                             http::http_client_options http, credential_source publisher)
    : loop_(owner),
      http_(std::move(http)),
      publisher_(std::move(publisher)),
      retry_timer_(owner),
      progress_timer_(owner) {
  set_origins(origins);
}

void origin_client::set_origins(const std::vector<std::string>& origins) {
  const std::string first = routes_.empty() ? "" : routes_[preferred_].origin;
  std::erase_if(routes_, [&](const route& each) { return std::ranges::count(origins, each.origin) == 0; });
  for (const std::string& origin : origins) {
    if (std::ranges::count(routes_, origin, &route::origin) == 0) {
      routes_.push_back({origin, std::make_unique<http::http_connection>(loop_, origin, http_), http_.tls});
    }
  }
  const auto kept = std::ranges::find(routes_, first, &route::origin);
  preferred_ = kept == routes_.end() ? 0 : static_cast<std::size_t>(kept - routes_.begin());
}

void origin_client::send(origin_request request, callback done) {
  if (const credentials current = publisher_(); !current.origins.empty()) {
    set_origins(current.origins);
  }
  request_ = std::move(request);
  chunked_ = request_.unfinished;
  done_ = std::move(done);
  began_ms_ = appended_ms_ = loop_.now_ms();
  turns_ = failures_ = origins_failures_ = 0;
  refusal_.reset();
  for (route& each : routes_) {
    each.failed = false;
  }
  progress_timer_.every(
      request_.can_wait && slow_answer_ms_ > progress_period_ms ? silence_ms / 2 : progress_period_ms,
      [this] { watch_progress(); });
  ask_next();
}

void origin_client::send_together(std::vector<origin_request> requests,
                                  const std::function<void(std::vector<answer>)>& done) {
  const auto answers = std::make_shared<std::vector<answer>>(requests.size());
  unanswered_ = requests.size();
  while (helpers_.size() + 1 < requests.size()) {
    std::vector<std::string> origins;
    std::ranges::transform(routes_, std::back_inserter(origins), &route::origin);
    helpers_.push_back(std::make_unique<origin_client>(loop_, origins, http_, publisher_));
    helpers_.back()->moved_ms_ = moved_ms_;
  }
  // Writes to one match race unless they go through one origin.
  for (const std::string first = routes_[preferred_].origin; const auto& helper : helpers_) {
    const auto same = std::ranges::find(helper->routes_, first, &route::origin);
    helper->preferred_ =
        same == helper->routes_.end() ? 0 : static_cast<std::size_t>(same - helper->routes_.begin());
  }
  for (std::size_t index = 0; index < requests.size(); ++index) {
    origin_client& line = index == 0 ? *this : *helpers_[index - 1];
    line.send(std::move(requests[index]), [this, answers, index, done](int status, const std::string& body) {
      (*answers)[index] = {status, body};
      if (--unanswered_ == 0) {
        done(std::move(*answers));
      }
    });
  }
}

void origin_client::ask_next() {
  retry_timer_.stop();
  for (std::size_t tried = 0; tried < routes_.size(); ++tried) {
    const std::size_t turn = turns_++ % routes_.size();
    const std::size_t index = turn == 0 ? preferred_ : turn - (turn <= preferred_ ? 1 : 0);
    if (!std::exchange(routes_[index].asking, true)) {
      ask(index);
      return;
    }
  }
}

void origin_client::ask(std::size_t index) {
  route& to = routes_[index];
  const credentials current = publisher_();
  if (current.tls && std::exchange(to.tls, current.tls) != current.tls) {
    http_.tls = current.tls;
    to.connection = std::make_unique<http::http_connection>(loop_, to.origin, http_);
  }
  std::string headers =
      fmt::format("Authorization: Bearer {}\r\n{}{}", request_.token.empty() ? current.token : request_.token,
                  request_.headers, request_.unfinished ? "Prefer: processing\r\n" : "");
  if (request_.age_ms && !request_.unfinished) {
    headers += fmt::format("Touchline-Age: {}\r\n", *request_.age_ms + loop_.now_ms() - appended_ms_);
  }
  to.owed_through_bytes.reset();
  to.reported_ms = 0;
  to.bytes_before_body = to.acknowledged_bytes = to.connection->acknowledged_bytes();
  to.progress_ms = loop_.now_ms();
  to.connection->send({request_.verb, request_.target, headers, chunked_ ? std::string_view() : request_.body,
                       max_attempt_ms, chunked_},
                      [this, index](const http::client_response& response) { on_response(index, response); });
  if (chunked_) {
    to.connection->send_chunk(request_.body, !request_.unfinished);
    expect_report(to);
  }
}

void origin_client::expect_report(route& from) {
  note_progress(from);
  if (!from.owed_through_bytes && !request_.body.empty()) {
    from.owed_through_bytes = from.bytes_before_body + request_.body.size();
    from.owed_since_ms = loop_.now_ms();
  }
}

void origin_client::note_progress(route& to) {
  if (const std::uint64_t bytes = to.connection->acknowledged_bytes(); bytes != to.acknowledged_bytes) {
    to.progress_ms = *moved_ms_ = loop_.now_ms();
    to.owed_since_ms = to.acknowledged_bytes < to.owed_through_bytes ? to.progress_ms : to.owed_since_ms;
    to.acknowledged_bytes = bytes;
  }
  if (const millis input_ms = to.connection->last_input_ms();
      std::exchange(to.reported_ms, input_ms) != input_ms) {
    to.owed_through_bytes.reset();
  }
}

void origin_client::append(std::string_view bytes, bool last) {
  request_.body += bytes;
  request_.unfinished = !last;
  appended_ms_ = loop_.now_ms();
  for (route& each : routes_) {
    if (each.asking) {
      each.connection->send_chunk(bytes, last);
      expect_report(each);
    }
  }
}

void origin_client::watch_progress() {
  const millis now_ms = loop_.now_ms();
  millis latest_ms = began_ms_;
  for (std::size_t index = 0; index < routes_.size(); ++index) {
    route& each = routes_[index];
    if (!each.asking) {
      continue;
    }
    note_progress(each);
    if (now_ms - each.progress_ms > max_silence_ms) {
      each.connection->abort();
      on_response(index, {.error = "timed out"});
      return;
    }
    const millis reporting_ms = each.owed_through_bytes ? each.owed_since_ms : now_ms;
    latest_ms = std::max(latest_ms, request_.unfinished
                                        ? reporting_ms
                                        : std::min(reporting_ms, std::max(each.progress_ms, *moved_ms_)));
  }
  const millis patience_ms =
      request_.can_wait ? std::clamp(3 * slow_answer_ms_, silence_ms, max_patience_ms) : silence_ms;
  if (now_ms - latest_ms >= patience_ms && !retry_timer_.pending()) {
    ask_next();
  }
}

void origin_client::on_response(std::size_t index, const http::client_response& response) {
  routes_[index].asking = false;
  if (const std::string_view location = response.header("Location");
      response.status == 307 && location.starts_with("./") &&
      request_.target.find('?') == std::string::npos) {
    request_.target.erase(request_.target.rfind('/')).append(location.substr(1));
    stop_asking(index);
    send(std::move(request_), std::move(done_));
    return;
  }
  const bool refused = response.status / 100 == 4 && response.status != request_.expected_refusal;
  const bool answered = response.status != 0 && response.status < 500;
  if (answered && (!refused || (refusal_ && refusal_->route != index))) {
    finish(index, response.status, std::string(response.body));
    return;
  }
  routes_[index].failed = refused || response.status == 0;
  if (refused) {
    refusal_ = {index, response.status, std::string(response.body)};
  }
  if (refusal_ && std::ranges::all_of(routes_, &route::failed)) {
    const refusal standing = *refusal_;
    finish(standing.route, standing.status, standing.body);
    return;
  }
  last_failure_ =
      fmt::format("{}: {}", routes_[index].origin,
                  response.status == 0 ? std::string(response.error) : read_problem(response.body).detail);
  ++failures_;
  const bool has_stalled = request_.unfinished && loop_.now_ms() - appended_ms_ > silence_ms;
  if (!has_stalled && ++origins_failures_ % failures_between_warnings == 2 * routes_.size()) {
    log::warn("no origin is taking uploads; still trying",
              {{"status", response.status}, {"cause", last_failure_}});
  }
  const auto rounds = static_cast<millis>(failures_ / routes_.size());
  if (failures_ == 2 * routes_.size() &&
      !chunked_) {  // in an outage, a host's many publishers would fill its processor
    progress_timer_.every(silence_ms / 2, [this] { watch_progress(); });
  }
  millis wait_ms = std::min(rounds * pause_ms, request_.can_wait ? max_pause_ms : pause_ms);
  if (std::uint32_t seconds = 0; request_.heeds_retry_after && rounds > 0 &&
                                 absl::SimpleAtoi(std::string(response.header("Retry-After")), &seconds)) {
    wait_ms = std::clamp(millis{seconds} * 1000, wait_ms, max_silence_ms);
  }
  retry_timer_.once(wait_ms, [this] { ask_next(); });
}

void origin_client::stop_asking(std::size_t answered) {
  retry_timer_.stop();
  progress_timer_.stop();
  for (route& other : routes_) {
    if (std::exchange(other.asking, false)) {
      other.connection->abort();
    }
  }
  preferred_ = answered;
}

void origin_client::finish(std::size_t index, int status, const std::string& body) {
  slow_answer_ms_ = request_.can_wait ? loop_.now_ms() - routes_[index].progress_ms : slow_answer_ms_;
  stop_asking(index);
  std::exchange(done_, nullptr)(status, body);
}

}  // namespace touchline::publishing
