// Between breaks: finding out which viewers are undecided, asking the server, and offering its answers.
#include <fmt/format.h>

#include <algorithm>

#include "ads/breaks.h"
#include "edge/ad_decisions.h"
#include "http/http_client.h"
#include "model/session_text.h"
#include "util/bytes.h"
#include "util/log.h"

namespace touchline::edge {
namespace {

using sessions::ads_status;

/// A new decision replaces the last, which viewers who are this far behind a break's end may still need.
constexpr segment_number segments_after_break = 15;
constexpr int max_reading = 128;
/// A silent host holds a place for 5 s, and must not use them all up. Each is a file, so this is for all
/// loops.
constexpr int max_asking = 1024;
constexpr int max_storing = 32;
constexpr int max_failures = 6;
/// It doubles with each failure.
constexpr millis first_pause_ms = 2000;
constexpr std::size_t max_device_header_bytes = 512;
constexpr std::size_t max_beacon_bytes = std::size_t{1} << 20;

void count_decision(const char* result) {
  util::counter("touchline_ad_decisions_total", "Requests to ad servers, by what came of them.",
                {{"result", result}})
      .Increment();
}

/// Those that have been uploaded, each once. The server is told why any other is not.
ads::decided_ads usable_ads(const model::advertising& all, const std::vector<ads::vast_ad>& offered,
                            ads::ad_client& client, const ads::ad_client::viewer_ref& asked) {
  ads::decided_ads usable;
  for (const ads::vast_ad& ad : offered) {
    const auto ids = [&ad] { return fmt::format("{:.200}", fmt::to_string(fmt::join(ad.ids, " "))); };
    std::optional<creative_id> creative;
    for (const std::string& id : ad.ids) {
      creative = creative ? creative : ads::find_creative(all, id);
    }
    if (!creative) {
      log::warn("an ad server chose a creative that has not been uploaded", {{"ids", ids()}});
      client.report_error(asked, ad.listed, ads::vast_error::file_not_found);
    } else if (std::ranges::count(usable.ads(), *creative, &ads::decided_ads::ad::creative) > 0) {
      client.report_error(asked, ad.listed, ads::vast_error::not_playable);
    } else {
      (*usable.add_ads() = ad.listed).set_creative(*creative);
      if (usable.ByteSizeLong() > max_beacon_bytes) {
        log::warn("an ad is skipped, since its pod's beacons would pass 1 MiB", {{"ids", ids()}});
        usable.mutable_ads()->RemoveLast();
        client.report_error(asked, ad.listed, ads::vast_error::other);
      }
    }
  }
  return usable;
}

}  // namespace

void ad_decisions::ask_if_due(const viewer_ref& of, segment_number number) {
  const model::ad_break& latest = of->advertising().latest_break();
  if (of->advertising().server().url().empty() || of->match->info.ended_ms() != 0 ||
      ads::covers(latest, number) ||
      (latest.number() != 0 && of->match->next() < latest.end_segment() + segments_after_break)) {
    return;
  }
  if (const ad_opportunity next = ads::next_opportunity(of->advertising()); of->asking.at != next) {
    of->asking = {next};
    std::erase_if(of->choices, [last = ads::opportunity_of(latest)](const auto& each) {
      return each.first != last && each.second.waiting.empty();
    });
  }
  if (of->asking.due_ms && *of->asking.due_ms <= edge_.clock.now_ms()) {
    of->asking.due_ms.reset();
    of->was_queued = true;
    matches_[of->match->info.id()].to_read.emplace_back(of, of->asking.at);
  }
}

void ad_decisions::ask_later(viewer& of, ad_opportunity at) const {
  if (of.asking.at == at && ++of.asking.failures < max_failures) {
    of.asking.due_ms = edge_.clock.now_ms() + (first_pause_ms << (of.asking.failures - 1));
  }
}

bool ad_decisions::is_open(viewer& of, ad_opportunity at) {
  return at == ads::next_opportunity(of.advertising()) && !of.choices[at].settled;
}

void ad_decisions::read_in_turn(match_state& state) {
  for (; !state.to_read.empty() && reading_ < max_reading; state.to_read.pop_front()) {
    const viewer_ref& of = state.to_read.front().first;
    const ad_opportunity at = state.to_read.front().second;
    ++reading_;
    edge_.sessions.read_ads(of->session, at, [this, of, at](const sessions::ads_result& result) {
      --reading_;
      of->balloted_serial = std::max(of->balloted_serial, result.balloted_serial);
      if (!is_open(*of, at)) {
        return;
      }
      if (result.status == ads_status::offered) {
        adopt(*of, of->choices[at], result.decision);
        settle(of, at);
      } else if (result.status != ads_status::undecided) {
        conclude(*of, at, result);
      } else if (of->choices[at].chosen.empty()) {
        matches_[of->match->info.id()].to_ask.emplace_back(of, at);
      } else {
        settle(of, at);  // the answer that it failed to store before
      }
    });
  }
}

/// Each edge of the cluster has an equal share of the rate, and so has each of its loops.
void ad_decisions::ask_in_turn(const feed::match& match, match_state& state) {
  const model::ad_server& server = match.info.choices().advertising().server();
  const auto& nodes = edge_.view.map().nodes();
  const auto edges = std::count_if(nodes.begin(), nodes.end(), [](const cluster::node_entry& each) {
    return each.role() == cluster::edge && each.state() != cluster::removed;
  });
  state.allowance =
      std::min(state.allowance, 1.0) + (server.requests_per_s() * (tick_ms / 1000.0) /
                                        static_cast<double>(std::max(edges, 1L) * edge_.loop.count));
  for (; !state.to_ask.empty(); state.to_ask.pop_front()) {
    const viewer_ref& of = state.to_ask.front().first;
    const ad_opportunity at = state.to_ask.front().second;
    if (!client_ || !is_open(*of, at) || edge_.viewers.find(of->session.session) == nullptr) {
      ask_later(*of, at);
      continue;
    }
    if (state.allowance < 1 || std::cmp_greater_equal(asking_ * edge_.loop.count, max_asking) ||
        storing_ >= max_storing) {
      return;
    }
    --state.allowance;
    ++asking_;
    const ads::ad_client::viewer_ref asked = describe(*of, server, at.break_number);
    client_->ask(asked, [this, of, at, asked](const ads::ad_client::offer& answer) {
      --asking_;
      take_answer(of, at, asked, answer);
    });
  }
}

void ad_decisions::take_answer(const viewer_ref& of, ad_opportunity at,
                               const ads::ad_client::viewer_ref& asked, const ads::ad_client::offer& answer) {
  if (!client_) {
    return;
  }
  const ads::decided_ads usable = usable_ads(of->advertising(), answer.ads, *client_, asked);
  const std::optional<millis> now_ms = edge_.time.now_ms();
  const bool in_time = now_ms && is_open(*of, at);
  if (usable.ads().empty() || !in_time) {
    count_decision(usable.ads().empty() ? "no_ad" : "too_late");
    for (const ads::decided_ads::ad& ad : usable.ads()) {
      client_->report_error(asked, ad, ads::vast_error::too_late);
    }
    in_time && !answer.may_pass ? settle(of, at) : ask_later(*of, at);
    return;
  }
  std::string beacons = usable.SerializeAsString();
  ads::decided_ads brief;
  brief.set_beacons_hash(util::stable_hash(beacons));
  for (const ads::decided_ads::ad& ad : usable.ads()) {
    ads::decided_ads::ad& added = *brief.add_ads();
    added.set_creative(ad.creative());
    added.set_expires_s(ad.expires_s());
  }
  choice& known = of->choices[at];
  adopt(*of, known, {.decided_ms = *now_ms, .ads = brief.SerializeAsString()});
  known.beacons = std::make_shared<pod_beacons>(edge_.sessions, *client_, of->session, usable);
  ++storing_;
  edge_.sessions.store_beacons(of->session, {at.break_number, brief.beacons_hash()}, std::move(beacons),
                               [this, of, at] {
                                 --storing_;
                                 count_decision("decided");
                                 settle(of, at);
                               });
}

ads::device ad_decisions::device_of(const http::request& request) const {
  const auto header = [&request](std::string_view name) {
    return std::string(request.header(name).substr(0, max_device_header_bytes));
  };
  const std::optional<io::ip_address> address = address_of_(request);
  // A browser tells other sites only its page's origin. The rest can hold a token.
  const std::string page = header("Referer").empty() ? header("Origin") : header("Referer");
  return {.address = address ? address->text() : "",
          .user_agent = header("User-Agent"),
          .page_origin = ads::host_of(page).empty() ? "" : std::string(http::split_url(page).origin),
          .accept_language = header("Accept-Language"),
          .requested_with = header("X-Requested-With")};
}

ads::ad_client::viewer_ref ad_decisions::describe(const viewer& of, const model::ad_server& server,
                                                  std::uint32_t break_number) const {
  const model::catalogue& choices = of.match->info.choices();
  const int language = of.session.first_choice.language;
  return std::make_shared<const ads::ad_viewer>(ads::ad_viewer{
      .server = server,
      .macros = {.session = session_text(of.session.session),
                 .country = std::string(of.session.country.text()),
                 .language = language < choices.languages_size() ? choices.languages(language) : "",
                 .break_number = break_number,
                 .now_ms = edge_.time.now_ms().value_or(0),
                 .device = of.device.value_or(ads::device())}});
}

}  // namespace touchline::edge
