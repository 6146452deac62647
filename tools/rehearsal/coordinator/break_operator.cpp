#include "rehearsal/coordinator/break_operator.h"

#include <fmt/format.h>

#include <cmath>

#include "util/json.h"

namespace touchline::rehearsal {
namespace {

constexpr millis upload_timeout_ms = 600'000;
/// Half of the rate at which edges fetch a creative.
constexpr millis fetched_bytes_a_ms = 6000;

}  // namespace

break_operator::break_operator(coordinator_context& context) : context_(context) {
  if (const double seconds = longest_break_s(context.settings); seconds > 0) {
    context.print("encoding the ads");
    ads_ = encode_marked_ads(seconds);
  }
}

void break_operator::upload_next() {
  if (uploaded_ == ads_.size()) {
    return;
  }
  context_.ask_origins(
      {.verb = "PUT",
       .target = fmt::format("/v1/matches/{}/creatives/{}", context_.match, creative_name(uploaded_)),
       .body = share(std::exchange(ads_[uploaded_].file, {})),
       .timeout_ms = upload_timeout_ms,
       .done = [this](const http::client_response& response) {
         if (response.status / 100 != 2) {
           return;
         }
         if (++uploaded_ == ads_.size()) {
           const auto bytes = util::json::parse(response.body).at("bytes").get<millis>();
           context_.loop.after(segment_period_ms + (bytes / fetched_bytes_a_ms), [this] {
             context_.print(fmt::format("{:6.1f} s  ** the creatives are ready",
                                        context_.seconds(context_.loop.wall_ms())));
             start_next();
           });
         }
         upload_next();
       }});
}

void break_operator::start(const happening& pause) {
  due_.push_back(pause);
  if (ready_) {
    start_next();
  } else {
    context_.note(
        fmt::format("the break at {:.0f} s was put off, since the creatives were not ready", pause.at_s));
  }
}

void break_operator::start_next() {
  ready_ = due_.empty();
  if (ready_) {
    return;
  }
  const double duration_s = due_.front().for_s.value_or(0);
  due_.pop_front();
  wire::update asking;
  asking.mutable_ad_break()->set_asking(true);
  context_.workers.broadcast(std::move(asking));
  context_.ask_origins(
      {.verb = "POST",
       .target = fmt::format("/v1/matches/{}/breaks", context_.match),
       .body = share(util::dump({{"duration_s", duration_s}})),
       .done = [this, duration_s](const http::client_response& response) {
         wire::update update;
         wire::ad_break& pause = *update.mutable_ad_break();
         const util::json begun =
             response.status / 100 == 2 ? util::json::parse(response.body) : util::json::object();
         if (begun.value("break", 0U) > context_.workers.facts().advertising().latest_break().number()) {
           pause.set_first_segment(begun.at("first_segment").get<segment_number>());
           pause.set_duration_ms(std::llround(duration_s * 1000));
           for (const marked_ad& each : ads_) {
             pause.add_creatives_s(each.seconds);
           }
         }
         context_.workers.broadcast(std::move(update));
         start_next();
       }});
}

}  // namespace touchline::rehearsal
