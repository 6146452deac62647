#include "ads/ad_client.h"

#include <fmt/format.h>

#include <algorithm>

#include "http/content_coding.h"
#include "http/http_client.h"
#include "model/ad_play.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::ads {
namespace {

constexpr millis timeout_ms = 5000;
/// Also once it has been decompressed.
constexpr std::size_t max_answer_bytes = std::size_t{1} << 20;
/// Each ad has a copy of its wrappers' beacons and rules. This bounds all the copies in one decision.
constexpr std::size_t max_inherited_bytes = 4 * max_answer_bytes;
constexpr int max_redirects = 10;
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

/// Nothing unless it is VAST. An empty answer has no ads.
std::optional<vast_document> document_in(const web_answer& answer) {
  if (answer.status == 204 || (answer.status == 200 && answer.body.empty())) {
    return vast_document();
  }
  const http::content_coding coding = http::coding_named(answer.content_encoding);
  std::string decoded;
  if (answer.status != 200 || coding == http::content_coding::unsupported ||
      (coding == http::content_coding::zlib && http::decompress(answer.body, max_answer_bytes, decoded))) {
    return std::nullopt;
  }
  return read_vast(coding == http::content_coding::zlib ? decoded : answer.body);
}

vast_error error_for(int status) {
  if (status == 200) {
    return vast_error::not_xml;
  }
  return status == forbidden ? vast_error::wrapper_failed : vast_error::wrapper_unanswered;
}

void resolve_beacons(const std::string& base, decided_ads::ad& ad) {
  for (beacon& each : *ad.mutable_beacons()) {
    each.set_url(resolve_url(base, each.url()));
  }
}

void inherit(vast_ad& ad, const vast_ad& wrapper) {
  ad.listed.mutable_beacons()->MergeFrom(wrapper.listed.beacons());
  std::ranges::copy(wrapper.blocked_categories, std::back_inserter(ad.blocked_categories));
  if (const std::uint32_t outer_s = wrapper.listed.expires_s();
      outer_s != 0 && (ad.listed.expires_s() == 0 || outer_s < ad.listed.expires_s())) {
    ad.listed.set_expires_s(outer_s);
  }
}

vast_error fault_within(const vast_ad& wrapper, const vast_ad& ad) {
  if (!ad.wrapped_url.empty() && !wrapper.allows_wrappers) {
    return vast_error::too_many_wrappers;
  }
  const bool blocked =
      std::ranges::find_first_of(ad.categories, wrapper.blocked_categories) != ad.categories.end();
  return blocked ? vast_error::blocked_category : ad.fault;
}

/// As many as the wrapper accepts of the ads that it led to. They take its place in the pod.
std::vector<vast_ad> within(const vast_ad& wrapper, std::vector<vast_ad> ads) {
  if (!wrapper.allows_several && ads.size() > 1) {
    std::ranges::stable_sort(ads, {}, [](const vast_ad& ad) { return ad.listed.sequence() != 0; });
    ads.resize(1);
  }
  if (ads.size() == 1 && wrapper.listed.sequence() != 0) {
    ads.front().listed.set_sequence(wrapper.listed.sequence());
  }
  return ads;
}

extra_macros macros_of(const decided_ads::ad& ad) {
  extra_macros own{{"ADSERVINGID", macro_list({ad.serving_id()})},
                   {"UNIVERSALADID", macro_list({ad.universal_ids().begin(), ad.universal_ids().end()})},
                   {"REASON", "2"}};  // no kind of verification script is supported
  if (ad.sequence() != 0) {
    own["PODSEQUENCE"] = std::to_string(ad.sequence());
  }
  return own;
}

}  // namespace

web_getter getter_on(io::loop& loop) {
  const auto client = std::make_shared<http::http_client>(
      loop, http::http_client_options{.max_response_bytes = max_answer_bytes});
  return [client](const std::string& url, const std::string& headers, web_callback done) {
    const auto [origin, target] = http::split_url(url);
    client->send(origin,
                 {.target = target,
                  .headers = fmt::format("User-Agent: {}\r\nAccept-Encoding: gzip\r\n{}", server_user_agent(),
                                         headers),
                  .timeout_ms = timeout_ms},
                 [done = std::move(done)](const http::client_response& answer) {
                   done({answer.status, std::string(answer.body), std::string(answer.header("Location")),
                         std::string(answer.header("Content-Encoding"))});
                 });
  };
}

void ad_client::fetch(const viewer_ref& viewer, const std::string& url, int redirects, fetch_callback done) {
  if (!may_fetch(viewer->server, url)) {
    log::warn("an ad names a host that the plan does not allow", {{"host", host_of(url)}});
    done(url, {forbidden});
    return;
  }
  get_(url, viewer->macros.device.headers(),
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
    report_error(asked->viewer, wrapper.listed, vast_error::too_many_wrappers);
    done({});
    return;
  }
  fetch(asked->viewer, wrapper.wrapped_url, 0,
        [this, asked, wrapper, depth, done = std::move(done)](const std::string& url,
                                                              const web_answer& answer) {
          asked->may_pass |= may_pass(answer.status);
          unwrap(asked, ads_in(*asked, wrapper, url, answer), depth,
                 [wrapper, done](std::vector<vast_ad> found) { done(within(wrapper, std::move(found))); });
        });
}

std::vector<vast_ad> ad_client::ads_in(inquiry& asked, const vast_ad& wrapper, const std::string& url,
                                       const web_answer& answer) {
  std::optional<vast_document> document = document_in(answer);
  if (!document) {
    log::warn("an ad server gave no VAST",
              {{"host", host_of(url)}, {"status", answer.status}, {"encoding", answer.content_encoding}});
    report_error(asked.viewer, wrapper.listed, error_for(answer.status));
    return {};
  }
  if (document->ads.empty()) {
    resolve_beacons(url, document->no_ad);
    report_error(asked.viewer, document->no_ad, vast_error::no_ad);
    report_error(asked.viewer, wrapper.listed, vast_error::no_ad);
  }
  const std::string blocked = macro_list(wrapper.blocked_categories);
  const std::size_t wrapper_bytes = wrapper.listed.ByteSizeLong() +
                                    (wrapper.listed.beacons_size() * sizeof(beacon)) + blocked.size() +
                                    (wrapper.blocked_categories.size() * sizeof(std::string));
  std::vector<vast_ad> accepted;
  for (vast_ad& ad : document->ads) {
    asked.inherited_bytes += wrapper_bytes;
    if (asked.inherited_bytes > max_inherited_bytes) {
      log::warn("ads are skipped, since their wrappers' beacons would pass 4 MiB", {{"host", host_of(url)}});
      break;
    }
    resolve_beacons(url, ad.listed);
    inherit(ad, wrapper);
    if (const vast_error fault = fault_within(wrapper, ad); fault != vast_error::none) {
      report_error(asked.viewer, ad.listed, fault);
      continue;
    }
    if (!ad.wrapped_url.empty()) {
      ad.wrapped_url =
          resolve_url(url, with_macros(ad.wrapped_url, asked.viewer->macros,
                                       {{"BLOCKEDADCATEGORIES", macro_list(ad.blocked_categories)}}));
    }
    accepted.push_back(std::move(ad));
  }
  return accepted;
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

void ad_client::report_play(const viewer_ref& viewer, const decided_ads::ad& ad, std::size_t first,
                            std::size_t end, millis length_ms) {
  constexpr auto quarters = static_cast<millis>(ad_events.size() - 1);
  extra_macros extra = macros_of(ad);
  for (const beacon& each : ad.beacons()) {
    // A progress event waits for the first event that is not before it. One past the end is never sent.
    const auto event =
        std::max<std::size_t>(each.event(), ((each.offset_ms() * quarters) + length_ms - 1) / length_ms);
    if (each.when() == beacon::played && event >= first && event < end) {
      extra["ADPLAYHEAD"] = macro_timecode(length_ms * static_cast<millis>(event) / quarters);
      send_beacon(viewer, each.url(), extra);
    }
  }
  if (first == 0 && ad.interactive()) {
    report_error(viewer, ad, vast_error::not_interactive);
  }
}

void ad_client::report_error(const viewer_ref& viewer, const decided_ads::ad& ad, vast_error why) {
  report(viewer, ad, beacon::failed, {{"ERRORCODE", std::to_string(static_cast<int>(why))}});
}

void ad_client::report_unused(const viewer_ref& viewer, const decided_ads::ad& ad) {
  report(viewer, ad, beacon::not_used, {});
}

void ad_client::report(const viewer_ref& viewer, const decided_ads::ad& ad, beacon::occasion when,
                       extra_macros extra) {
  extra.merge(macros_of(ad));
  for (const beacon& each : ad.beacons()) {
    if (each.when() == when) {
      send_beacon(viewer, each.url(), extra);
    }
  }
}

void ad_client::send_beacon(const viewer_ref& viewer, std::string_view url, const extra_macros& extra) {
  std::string filled = with_macros(url, viewer->macros, extra);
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
