#include "edge/ad_decisions.h"

#include <fmt/format.h>

#include <algorithm>

#include "ads/tracking.h"
#include "model/session_text.h"
#include "util/log.h"

namespace touchline::edge {
namespace {

constexpr millis tick_ms = 100;
constexpr millis sweep_ms = 10'000;
/// Less than a viewer's lease is given.
constexpr millis max_reading_ms = 300;
/// A session's sound and picture may come from two edges, which may both decide. By then each sees the
/// other's.
constexpr millis second_look_ms = 2000;
/// A new decision replaces the last, which viewers who are this far behind a break's end may still need.
constexpr segment_number segments_after_break = 15;
constexpr int max_asking = 128;
constexpr std::size_t max_decision_bytes = std::size_t{32} << 10;
constexpr std::size_t max_user_agent_bytes = 256;

void count_decision(const char* result) {
  util::counter("touchline_ad_decisions_total", "Requests to ad servers, by what came of them.",
                {{"result", result}})
      .Increment();
}

bool applies(const ad_decision& decision, const model::ad_break& pause) {
  return decision.break_number == pause.number() && decision.decided_ms < pause.began_ms();
}

/// Those that have been uploaded.
ads::decided_ads usable_ads(const model::advertising& all, const std::vector<ads::vast_ad>& offered) {
  ads::decided_ads usable;
  for (const ads::vast_ad& ad : offered) {
    std::optional<creative_id> creative;
    for (const std::string& id : ad.ids) {
      creative = creative ? creative : ads::find_creative(all, id);
    }
    if (!creative) {
      log::warn("an ad server chose a creative that has not been uploaded",
                {{"ids", fmt::format("{:.200}", fmt::to_string(fmt::join(ad.ids, " ")))}});
      continue;
    }
    ads::decided_ads::ad& added = *usable.add_ads();
    added.set_creative(*creative);
    added.mutable_beacons()->Add(ad.beacons.begin(), ad.beacons.end());
    if (usable.ByteSizeLong() > max_decision_bytes) {
      usable.mutable_ads()->RemoveLast();
      break;
    }
  }
  return usable;
}

}  // namespace

ad_decisions::viewer* ad_decisions::find(const session_id& session) {
  const auto found = viewers_.find(session);
  return found == viewers_.end() ? nullptr : &found->second;
}

void ad_decisions::follow(const session_request& request) {
  const model::advertising& all = request.match.info.choices().advertising();
  if (!all.has_server()) {
    return;
  }
  const session_id& session = request.session.session;
  const auto [entry, is_new] = viewers_.try_emplace(session);
  viewer& known = entry->second;
  if (is_new) {
    known.session = request.session;
    known.headers = fmt::format("X-Device-IP: {}\r\nX-Device-User-Agent: {}\r\n", request.http.peer.text(),
                                request.http.header("User-Agent").substr(0, max_user_agent_bytes));
    exchange(session);
    edge_.clock.after(max_reading_ms, [this, session] { end_reading(session); });
  }
  const model::ad_break& latest = all.latest_break();
  if (known.asked_about <= latest.number() && !all.server().url().empty() &&
      request.match.info.ended_ms() == 0 &&
      (latest.number() == 0 || request.match.next() >= latest.end_segment() + segments_after_break)) {
    known.asked_about = latest.number() + 1;
    queues_[request.session.match].sessions.push_back(session);
  }
  if (!timer_.pending()) {
    timer_.every(tick_ms, [this] { tick(); });
  }
}

void ad_decisions::exchange(const session_id& session) {
  if (const viewer* known = find(session)) {
    edge_.sessions.exchange_ads(known->session, known->decision,
                                [this, session](std::optional<ad_decision> stored) {
                                  if (!stored) {
                                    edge_.clock.after(second_look_ms, [this, session] { exchange(session); });
                                  } else if (viewer* still = find(session)) {
                                    adopt(*still, *stored);
                                    still->stored = still->decision == *stored;
                                    end_reading(session);
                                  }
                                });
  }
}

void ad_decisions::adopt(viewer& of, ad_decision decision) {
  ads::decided_ads listed;
  if (!outranks(decision, of.decision) || !listed.ParseFromString(decision.ads)) {
    return;
  }
  of.decision = std::move(decision);
  of.stored = false;
  of.tracked.clear();
  of.chosen.clear();
  for (const ads::decided_ads::ad& ad : listed.ads()) {
    of.chosen.push_back(ad.creative());
  }
}

bool ad_decisions::is_reading(const session_id& session) const {
  const auto found = viewers_.find(session);
  return found != viewers_.end() && found->second.reading;
}

void ad_decisions::after_reading(const session_id& session, std::function<void()> done) {
  viewers_.at(session).waiting.push_back(std::move(done));
}

void ad_decisions::end_reading(const session_id& session) {
  if (viewer* known = find(session)) {
    known->reading = false;
    for (const auto& done : std::exchange(known->waiting, {})) {
      done();
    }
  }
}

void ad_decisions::tick() {
  for (auto& [match, waiting] : queues_) {
    ask_in_turn(*edge_.feed.find(match), waiting);
  }
  std::erase_if(queues_, [](const auto& each) { return each.second.sessions.empty(); });
  if (edge_.clock.now_ms() - swept_ms_ >= sweep_ms) {
    swept_ms_ = edge_.clock.now_ms();
    absl::erase_if(viewers_, [this](const auto& each) {
      return !each.second.reading && edge_.viewers.find(each.first) == nullptr;
    });
  }
  if (viewers_.empty() && queues_.empty()) {
    timer_.stop();
  }
}

/// Each edge of the cluster has an equal share of the rate.
void ad_decisions::ask_in_turn(const feed::match& match, queue& waiting) {
  const model::advertising& all = match.info.choices().advertising();
  const auto& nodes = edge_.view.map().nodes();
  const auto edges = std::count_if(nodes.begin(), nodes.end(), [](const cluster::node_entry& each) {
    return each.role() == cluster::edge && each.state() != cluster::removed;
  });
  waiting.allowance = std::min(waiting.allowance, 1.0) + (all.server().requests_per_s() * (tick_ms / 1000.0) /
                                                          static_cast<double>(std::max(edges, 1L)));
  const std::uint32_t next = all.latest_break().number() + 1;
  if (!client_ || all.server().url().empty()) {
    waiting.sessions.clear();
    return;
  }
  for (; !waiting.sessions.empty() && waiting.allowance >= 1 && asking_ < max_asking;
       waiting.sessions.pop_front()) {
    const session_id session = waiting.sessions.front();
    const viewer* known = find(session);
    if (known != nullptr && known->reading) {
      return;
    }
    if (known != nullptr && known->asked_about == next && known->decision.break_number < next) {
      --waiting.allowance;
      ++asking_;
      client_->ask(describe(*known, next), [this, session, next](const std::vector<ads::vast_ad>& offered) {
        --asking_;
        decide(session, next, offered);
      });
    }
  }
}

void ad_decisions::decide(const session_id& session, std::uint32_t break_number,
                          const std::vector<ads::vast_ad>& offered) {
  viewer* known = find(session);
  const std::optional<millis> now_ms = edge_.time.now_ms();
  if (known == nullptr || !now_ms) {
    return;
  }
  const model::advertising& all = edge_.feed.find(known->session.match)->info.choices().advertising();
  const ads::decided_ads usable = usable_ads(all, offered);
  if (usable.ads().empty() || all.latest_break().number() >= break_number) {
    count_decision(usable.ads().empty() ? "no_ad" : "too_late");
    return;
  }
  count_decision("decided");
  adopt(*known, {break_number, *now_ms, usable.SerializeAsString()});
  exchange(session);
  edge_.clock.after(second_look_ms, [this, session] { exchange(session); });
}

ads::ad_client::viewer_ref ad_decisions::describe(const viewer& of, std::uint32_t break_number) const {
  const model::catalogue& choices = edge_.feed.find(of.session.match)->info.choices();
  const int language = of.session.first_choice.language;
  return std::make_shared<const ads::ad_viewer>(ads::ad_viewer{
      .server = choices.advertising().server(),
      .macros = {.session = session_text(of.session.session),
                 .country = std::string(of.session.country.text()),
                 .language = language < choices.languages_size() ? choices.languages(language) : "",
                 .break_number = break_number,
                 .now_ms = edge_.time.now_ms().value_or(0)},
      .headers = of.headers});
}

ads::pod ad_decisions::pod_of(const session_claims& session, const model::advertising& all,
                              const model::ad_break& pause) const {
  const auto found = viewers_.find(session.session);
  const bool decided = found != viewers_.end() && applies(found->second.decision, pause);
  const ads::pod chosen = decided ? ads::fitting_pod(all, pause, found->second.chosen) : ads::pod();
  return chosen.empty() ? ads::planned_pod(all, pause, session) : chosen;
}

bool ad_decisions::knows_pod(const session_claims& session, const model::advertising& all,
                             const model::ad_break& pause) const {
  const auto found = viewers_.find(session.session);
  if (found == viewers_.end()) {
    return !all.has_server();
  }
  const viewer& known = found->second;
  return known.stored && known.decision.break_number <= pause.number();
}

void ad_decisions::note_delivery(const session_id& session, const impression& delivered) {
  viewer* known = ads::is_counter(delivered.sponsor) ? find(session) : nullptr;
  if (known == nullptr || !client_) {
    return;
  }
  const feed::match& match = *edge_.feed.find(known->session.match);
  const auto held = match.find_or_open(delivered.segment);
  const auto events = ads::events_of(match.info.choices().advertising(), delivered.sponsor);
  ads::decided_ads listed;
  if (!held || !events || !applies(known->decision, held->sealed.ad_break()) ||
      !known->tracked.insert(delivered.sponsor).second || !listed.ParseFromString(known->decision.ads)) {
    return;
  }
  const auto ad = std::find_if(listed.ads().begin(), listed.ads().end(),
                               [&events](const auto& each) { return each.creative() == events->creative; });
  if (ad == listed.ads().end()) {
    return;
  }
  const auto device = describe(*known, known->decision.break_number);
  for (const ads::beacon& each : ad->beacons()) {
    if (each.event() >= events->first && each.event() < events->end) {
      client_->send_beacon(device, each.url());
    }
  }
}

}  // namespace touchline::edge
