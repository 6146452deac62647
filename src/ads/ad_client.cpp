#include "ads/ad_client.h"

#include <algorithm>

#include "http/http_client.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::ads {
namespace {

constexpr millis timeout_ms = 5000;
constexpr std::size_t max_answer_bytes = std::size_t{1} << 20;
constexpr int max_redirects = 3;
constexpr int max_wrapper_depth = 5;
/// Of one decision, however its wrappers branch.
constexpr int max_fetches = 32;
/// To one host.
constexpr int max_beacons_in_flight = 64;
constexpr std::size_t max_waiting_beacons = 100'000;
constexpr int max_beacon_attempts = 6;
constexpr millis beacon_retry_ms = 5000;
constexpr int forbidden = 403;

void count_beacon(const char* result) {
  util::counter("touchline_ad_beacons_total", "Third parties' beacons, by what became of them.",
                {{"result", result}})
      .Increment();
}

bool may_pass(int status) {
  return status == 0 || status == 429 || status >= 500;
}

/// What the wrapper accepts of the ads that it led to, with its own beacons added.
std::vector<vast_ad> within(const vast_ad& wrapper, std::vector<vast_ad> ads) {
  std::erase_if(ads, [&wrapper](const vast_ad& ad) {
    return std::ranges::find_first_of(ad.categories, wrapper.blocked_categories) != ad.categories.end();
  });
  if (!wrapper.allows_several && ads.size() > 1) {
    std::ranges::stable_sort(ads, {}, &vast_ad::in_pod);
    ads.resize(1);
  }
  for (vast_ad& ad : ads) {
    ad.beacons.insert(ad.beacons.end(), wrapper.beacons.begin(), wrapper.beacons.end());
  }
  return ads;
}

}  // namespace

web_getter getter_on(io::loop& loop) {
  const auto client = std::make_shared<http::http_client>(
      loop, http::http_client_options{.max_response_bytes = max_answer_bytes});
  return [client](const std::string& url, const std::string& headers, web_callback done) {
    const auto [origin, target] = http::split_url(url);
    client->send(
        origin,
        {.target = target, .headers = "User-Agent: touchline\r\n" + headers, .timeout_ms = timeout_ms},
        [done = std::move(done)](const http::client_response& answer) {
          done({answer.status, std::string(answer.body), std::string(answer.header("Location"))});
        });
  };
}

void ad_client::fetch(const viewer_ref& viewer, const std::string& url, int redirects, fetch_callback done) {
  if (!may_fetch(viewer->server, url)) {
    log::warn("an ad names a host that the plan does not allow", {{"host", host_of(url)}});
    done(url, {forbidden});
    return;
  }
  get_(url, viewer->headers,
       [this, viewer, url, redirects, done = std::move(done)](const web_answer& answer) {
         if (answer.status / 100 == 3 && !answer.location.empty() && redirects < max_redirects) {
           fetch(viewer, resolve_url(url, with_macros(answer.location, viewer->macros)), redirects + 1, done);
         } else {
           done(url, answer);
         }
       });
}

void ad_client::ask(const viewer_ref& viewer, std::function<void(offer)> done) {
  const auto asked = std::make_shared<inquiry>(inquiry{viewer});
  read(
      asked, {.wrapped_url = with_macros(viewer->server.url(), viewer->macros), .allows_several = true}, 0,
      [asked, done = std::move(done)](std::vector<vast_ad> ads) { done({std::move(ads), asked->may_pass}); });
}

void ad_client::read(const std::shared_ptr<inquiry>& asked, const vast_ad& wrapper, int depth,
                     ads_callback done) {
  if (depth > max_wrapper_depth || ++asked->fetches > max_fetches) {
    done({});
    return;
  }
  fetch(asked->viewer, wrapper.wrapped_url, 0,
        [this, asked, wrapper, depth, done = std::move(done)](const std::string& url,
                                                              const web_answer& answer) {
          auto listed = answer.status == 200 ? read_vast(answer.body) : std::nullopt;
          asked->may_pass |= may_pass(answer.status);
          if (!listed && answer.status != 204) {
            log::warn("an ad server gave no VAST", {{"host", host_of(url)}, {"status", answer.status}});
          }
          std::vector<vast_ad> ads = std::move(listed).value_or(std::vector<vast_ad>());
          std::erase_if(
              ads, [&](const vast_ad& ad) { return !ad.wrapped_url.empty() && !wrapper.allows_wrappers; });
          for (vast_ad& ad : ads) {
            if (!ad.wrapped_url.empty()) {
              ad.wrapped_url = resolve_url(url, with_macros(ad.wrapped_url, asked->viewer->macros));
            }
            for (beacon& each : ad.beacons) {
              each.set_url(resolve_url(url, each.url()));
            }
          }
          unwrap(asked, std::move(ads), depth,
                 [wrapper, done](std::vector<vast_ad> found) { done(within(wrapper, std::move(found))); });
        });
}

/// Follows all of the wrappers at once, and keeps the order.
void ad_client::unwrap(const std::shared_ptr<inquiry>& asked, std::vector<vast_ad> ads, int depth,
                       ads_callback done) {
  const auto found = std::make_shared<std::vector<std::vector<vast_ad>>>(ads.size());
  const auto count_down = [found, left = std::make_shared<std::size_t>(ads.size() + 1),
                           done = std::move(done)] {
    if (--*left == 0) {
      std::vector<vast_ad> all;
      for (std::vector<vast_ad>& each : *found) {
        std::ranges::move(each, std::back_inserter(all));
      }
      done(std::move(all));
    }
  };
  for (std::size_t index = 0; index < ads.size(); ++index) {
    if (ads[index].wrapped_url.empty()) {
      (*found)[index].push_back(std::move(ads[index]));
      count_down();
    } else {
      read(asked, ads[index], depth + 1, [found, index, count_down](std::vector<vast_ad> inner) {
        (*found)[index] = std::move(inner);
        count_down();
      });
    }
  }
  count_down();
}

void ad_client::send_beacon(const viewer_ref& viewer, std::string_view url) {
  std::string filled = with_macros(url, viewer->macros);
  if (!may_fetch(viewer->server, filled)) {
    log::warn("a beacon names a host that the plan does not allow", {{"host", host_of(filled)}});
    count_beacon("not_allowed");
  } else {
    enqueue({viewer, std::move(filled)});
  }
}

void ad_client::enqueue(pending_beacon beacon) {
  const std::string host = host_of(beacon.url);
  trackers_[host].waiting.push_back(std::move(beacon));
  if (++waiting_ > max_waiting_beacons) {
    const auto longest =
        std::ranges::max_element(trackers_, {}, [](const auto& each) { return each.second.waiting.size(); });
    longest->second.waiting.pop_back();
    --waiting_;
    count_beacon("dropped");
  }
  send_beacons(host);
}

void ad_client::send_beacons(const std::string& host) {
  tracker& to = trackers_[host];
  for (; !to.waiting.empty() && to.in_flight < max_beacons_in_flight; to.waiting.pop_front()) {
    ++to.in_flight;
    --waiting_;
    const pending_beacon& next = to.waiting.front();
    fetch(next.viewer, next.url, 0, [this, next](const std::string& /*url*/, const web_answer& got) {
      on_beacon_answer(next, got.status);
    });
  }
  if (to.in_flight == 0) {
    trackers_.erase(host);
  }
}

void ad_client::retry_beacons() {
  for (; !retries_.empty() && retries_.front().due_ms <= clock_.now_ms(); retries_.pop_front()) {
    enqueue(std::move(retries_.front()));
  }
  if (!retries_.empty()) {
    retry_timer_.once(retries_.front().due_ms - clock_.now_ms(), [this] { retry_beacons(); });
  }
}

void ad_client::on_beacon_answer(pending_beacon sent, int status) {
  const std::string host = host_of(sent.url);
  --trackers_.at(host).in_flight;
  if (may_pass(status) && ++sent.attempts < max_beacon_attempts) {
    sent.due_ms = clock_.now_ms() + beacon_retry_ms;
    retries_.push_back(std::move(sent));
    retry_beacons();
  } else {
    count_beacon(status / 100 == 2 ? "sent" : "failed");
  }
  send_beacons(host);
}

}  // namespace touchline::ads
