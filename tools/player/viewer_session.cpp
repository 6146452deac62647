#include "player/viewer_session.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <span>

#include "util/bytes.h"

namespace touchline::player {
namespace {

constexpr std::size_t receipts_per_request = 16;
constexpr millis write_timeout_ms = 1500;
constexpr std::string_view json_header = "Content-Type: application/json\r\n";

}  // namespace

util::json choice_body(const choice_names& names) {
  util::json body{{"language", names.language},
                  {"stats", names.stats},
                  {"sponsor", names.sponsor.empty() ? util::json() : util::json(names.sponsor)}};
  if (!names.picture.empty()) {
    body["picture"] = names.picture;
  }
  return body;
}

bool viewer_session::open(const std::vector<std::string>& urls, const std::vector<std::string>& sites) {
  routes_ = {};
  for (std::size_t index = 0; index < urls.size(); ++index) {
    http::url_parts parts = http::split_url(urls[index]);
    if (parts.origin.empty()) {
      return false;
    }
    routes_.add(std::move(parts.origin), index < sites.size() ? sites[index] : "");
    path_ = std::move(parts.target);
  }
  return !urls.empty();
}

void viewer_session::number_attempts() {
  sender_ = util::random_u64() | 1U;
}

void viewer_session::keep_receipt(segment_number number, std::string_view text, std::string_view sponsor) {
  receipts_.push_back({.number = number, .text = std::string(text), .sponsor = std::string(sponsor)});
}

std::vector<std::string_view> viewer_session::receipts_to_send() {
  std::vector<std::string_view> texts;
  for (receipt& each : std::span(receipts_).first(std::min(receipts_.size(), receipts_per_request))) {
    if (!std::exchange(each.sent, true)) {
      acknowledged_end_ = std::max(acknowledged_end_, each.number + 1);
      observer_.acknowledged(each.number, each.sponsor);
    }
    texts.emplace_back(each.text);
  }
  return texts;
}

void viewer_session::append_acks(std::string& target) {
  std::string_view separator = "&ack=";
  for (const std::string_view text : receipts_to_send()) {
    target.append(std::exchange(separator, ",")).append(text);
  }
}

void viewer_session::confirm(std::string_view numbers) {
  for (const auto text : absl::StrSplit(absl::string_view(numbers.data(), numbers.size()), ',')) {
    if (segment_number number = 0; absl::SimpleAtoi(text, &number)) {
      confirm(number);
    }
  }
}

void viewer_session::confirm(segment_number number) {
  if (number >= acknowledged_end_) {
    observer_.confirmed_unacknowledged(number);
  } else if (std::erase_if(receipts_, [&](const receipt& each) { return each.number == number; }) > 0) {
    observer_.confirmed(number);
  }
}

bool viewer_session::confirm_posted(std::string_view body) {
  const auto response = util::parse_json(body);
  if (!response || !response->contains("acked")) {
    return false;
  }
  for (const util::json& number : response->at("acked")) {
    if (number.is_number_unsigned()) {
      confirm(number.get<segment_number>());
    }
  }
  return true;
}

void viewer_session::post_acks() {
  if (posting_ || receipts_.empty()) {
    return;
  }
  posting_ = true;
  const auto accept = [this, oldest = receipts_.front().number](std::string_view body) {
    if (!confirm_posted(body) || (!receipts_.empty() && receipts_.front().number == oldest)) {
      return false;
    }
    posting_ = false;
    post_acks();
    return true;
  };
  persist({.verb = "POST",
           .route = "/acks",
           .body = {{"receipts", receipts_to_send()}},
           .accept = accept,
           .origin = origin()});
}

void viewer_session::repeat_ack(segment_number number) {
  receipts_to_send();
  const auto found = std::ranges::find(receipts_, number, &receipt::number);
  if (found == receipts_.end() || !found->sent) {
    return;
  }
  const std::string target = path_ + "/acks";
  const std::string body = util::dump({{"receipts", util::json::array({found->text})}});
  group_.network().send(another_site(),
                        {.verb = "POST",
                         .target = target,
                         .headers = json_header,
                         .body = body,
                         .timeout_ms = write_timeout_ms},
                        [this](const http::client_response& response) {
                          if (response.status == 200) {
                            confirm_posted(response.body);
                          }
                        });
}

void viewer_session::forget_unsent() {
  std::erase_if(receipts_, [](const receipt& each) { return !each.sent; });
}

void viewer_session::change_preferences(const choice_names& names, bool through_another_site, changed done) {
  const auto accept = [done = std::move(done)](std::string_view body) {
    const auto response = util::parse_json(body);
    if (!response || !response->contains("version") || !response->at("version").is_number_unsigned()) {
      return false;
    }
    done(response->at("version").get<std::uint64_t>());
    return true;
  };
  persist({.verb = "PUT",
           .route = "/preferences",
           .body = choice_body(names),
           .accept = accept,
           .origin = through_another_site ? another_site() : origin()});
}

void viewer_session::repeat_within_budget(write request) {
  // While video is asked for, receipts ride on those requests too.
  const need level =
      budgeted_ == budget_for::all && request.verb == "POST" ? need::optional : need::essential;
  if (!budget_.spend(level)) {
    // It looks again at the next token, since the viewer may have left by then.
    const millis wait_ms = ((budget_.wait_ms(level) - 1) % retry_budget::refill_ms) + 1;
    group_.loop().after(wait_ms, [this, request] { repeat_within_budget(request); });
    return;
  }
  if (request.viewer_at != origin()) {
    request.origin = origin();  // the viewer has found a machine that works
  }
  persist(request);
}

void viewer_session::persist(const write& request) {
  // An emulated round trip comes before the request, so no change is confirmed earlier than its viewer hears.
  if (const millis round_trip_ms = observer_.round_trip_ms(request.origin); round_trip_ms > 0) {
    group_.loop().after(round_trip_ms, [this, request] { send(request); });
  } else {
    send(request);
  }
}

void viewer_session::send(write request) {
  request.viewer_at = origin();
  const auto answered = [this, again = request](const http::client_response& response) mutable {
    if (response.status == 200 && again.accept(response.body)) {
      return;
    }
    if (is_final_refusal(response.status)) {
      observer_.write_refused(response.status, response.body);
      return;
    }
    const std::string location = http::split_url(response.header("Location")).origin;
    if (response.status == 307 && location.empty()) {  // another route of the same session
      again.route = "/" + std::string(response.header("Location"));
      persist(again);
      return;
    }
    again.origin = location.empty() ? routes_.after(again.origin) : location;
    if (budgeted_ != budget_for::nothing) {
      group_.loop().after(pause_after_ms(++again.failures, group_),
                          [this, again] { repeat_within_budget(again); });
      return;
    }
    const auto urls = static_cast<unsigned>(routes_.count());
    const millis delay_ms = ++again.failures % urls == 0 ? group_.backoff_ms(again.failures / urls) : 0;
    group_.loop().after(delay_ms, [this, again] { persist(again); });
  };
  util::json body = request.body;
  if (sender_ != 0 && request.verb == "PUT") {
    body["sender"] = std::to_string(sender_);
    body["attempt"] = ++attempts_;
  }
  group_.network().send(request.origin,
                        {.verb = request.verb,
                         .target = path_ + request.route,
                         .headers = json_header,
                         .body = util::dump(body),
                         .timeout_ms = write_timeout_ms},
                        answered);
}

const std::string& viewer_session::another_site() {
  const std::string& drawn = routes_.origin(group_.below(routes_.count()));
  return drawn == origin() ? routes_.after(drawn) : drawn;
}

}  // namespace touchline::player
