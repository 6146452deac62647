#include "edge/ad_decisions.h"

#include <fmt/format.h>

#include <algorithm>

#include "ads/tracking.h"
#include "model/session_text.h"
#include "model/tracks.h"
#include "model/tunables.h"
#include "util/log.h"

namespace touchline::edge {
namespace {

constexpr millis tick_ms = 100;
constexpr millis sweep_ms = 10'000;
/// The rest is left for the failover itself, and for sending the match in place of the ad.
constexpr millis max_wait_ms = promised_ms / 2;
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

ad_decisions::viewer* ad_decisions::find(const session_id& session, std::uint64_t attempt) {
  viewer* known = find(session);
  return known != nullptr && known->attempt == attempt ? known : nullptr;
}

void ad_decisions::follow(const session_request& request, const viewer_slot& slot, segment_number number) {
  if (request.session.sponsors.allows_none()) {
    return;
  }
  const auto [entry, is_new] = viewers_.try_emplace(request.session.session);
  viewer& known = entry->second;
  if (is_new) {
    known.session = request.session;
    known.headers = fmt::format("X-Device-IP: {}\r\nX-Device-User-Agent: {}\r\n", request.http.peer.text(),
                                request.http.header("User-Agent").substr(0, max_user_agent_bytes));
  }
  if (!timer_.pending()) {
    timer_.every(tick_ms, [this] { tick(); });
  }
  if (model::is_separate_audio(request.match.newest_seal(), request.track)) {
    return;
  }
  const model::advertising& all = request.match.info.choices().advertising();
  const model::ad_break& latest = all.latest_break();
  const std::optional<segment_number> before = std::exchange(known.last_picture, number);
  const bool may_have_been_elsewhere = before ? number > *before + 1 : known.claim == claim_state::held;
  if (known.claim == claim_state::none || may_have_been_elsewhere) {
    claim(known, latest.number());
  }
  // One segment may be only a hedge, from a viewer who stays at its own edge.
  const bool is_here = !slot.place.displaced || (before && number == *before + 1);
  if (is_here && known.asked_about <= latest.number() && !all.server().url().empty() &&
      request.match.info.ended_ms() == 0 &&
      (latest.number() == 0 || request.match.next() >= latest.end_segment() + segments_after_break)) {
    known.asked_about = latest.number() + 1;
    queues_[request.session.match].sessions.push_back(request.session.session);
  }
}

void ad_decisions::claim(viewer& of, std::uint32_t latest_break) {
  of.claimed_in = latest_break;
  begin_attempt(of);
  exchange(of, {}, &ad_decisions::write_back);
}

void ad_decisions::begin_attempt(viewer& of) {
  of.claim = claim_state::storing;
  of.attempt = ++attempts_;
  of.overdue = false;
  edge_.clock.after(max_wait_ms, [this, session = of.session.session, attempt = of.attempt] {
    if (viewer* still = find(session, attempt); still != nullptr && still->claim == claim_state::storing) {
      still->overdue = true;
      wake(*still);
    }
  });
}

void ad_decisions::exchange(viewer& of, const ad_decision& known,
                            void (ad_decisions::*then)(viewer&, ad_decision)) {
  const auto find_again = [this, session = of.session.session, attempt = of.attempt] {
    return find(session, attempt);
  };
  edge_.sessions.exchange_ads(of.session, known, [=, this](std::optional<ad_decision> stored) {
    if (viewer* still = find_again(); still != nullptr && stored) {
      (this->*then)(*still, std::move(*stored));
      return;
    }
    edge_.clock.after(tick_ms, [=, this] {
      if (viewer* still = find_again()) {
        exchange(*still, known, then);
      }
    });
  });
}

void ad_decisions::write_back(viewer& of, ad_decision stored) {
  // By the clock, it also outranks a claim that reached only replicas which were not heard.
  stored.claimed_ms = std::max(stored.claimed_ms + 1, edge_.time.now_ms().value_or(0));
  adopt(of, std::move(stored));
  exchange(of, of.decision, &ad_decisions::conclude);
}

void ad_decisions::conclude(viewer& of, ad_decision stored) {
  of.claim = stored == of.decision ? claim_state::held : claim_state::none;
  of.overdue = false;
  if (of.claim == claim_state::held) {
    wake(of);
    return;
  }
  adopt(of, std::move(stored));
  of.asked_about = 0;
  if (!of.waiting.empty()) {
    claim(of, of.claimed_in);
  }
}

void ad_decisions::adopt(viewer& of, ad_decision decision) {
  if (decision.break_number != of.decision.break_number) {
    of.tracked.clear();
  }
  of.decision = std::move(decision);
  of.chosen.clear();
  if (ads::decided_ads listed; listed.ParseFromString(of.decision.ads)) {
    for (const ads::decided_ads::ad& ad : listed.ads()) {
      of.chosen.push_back(ad.creative());
    }
  }
}

bool ad_decisions::is_awaited(const session_id& session, const model::ad_break& pause,
                              segment_number number) const {
  const auto found = viewers_.find(session);
  return found != viewers_.end() && !found->second.is_sure(pause, number) && !found->second.overdue;
}

void ad_decisions::await(const session_id& session, const model::ad_break& pause,
                         std::function<void()> done) {
  viewer& known = viewers_.at(session);
  known.waiting.push_back(std::move(done));
  if (known.claim != claim_state::storing) {
    claim(known, pause.number());
  }
}

void ad_decisions::wake(viewer& of) {
  for (const auto& done : std::exchange(of.waiting, {})) {
    done();
  }
}

void ad_decisions::tick() {
  for (auto& [match, waiting] : queues_) {
    ask_in_turn(*edge_.feed.find(match), waiting);
  }
  std::erase_if(queues_, [](const auto& each) { return each.second.sessions.empty(); });
  if (edge_.clock.now_ms() - swept_ms_ >= sweep_ms) {
    swept_ms_ = edge_.clock.now_ms();
    absl::erase_if(viewers_, [this](const auto& each) { return edge_.viewers.find(each.first) == nullptr; });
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
  for (std::size_t left = waiting.sessions.size(); left > 0 && waiting.allowance >= 1 && asking_ < max_asking;
       --left, waiting.sessions.pop_front()) {
    const session_id session = waiting.sessions.front();
    const viewer* known = find(session);
    if (known == nullptr || known->asked_about != next || known->decision.break_number >= next) {
      continue;
    }
    if (known->claim != claim_state::held) {
      waiting.sessions.push_back(session);
    } else {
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
  if (known->claim != claim_state::held || known->decision.break_number >= break_number) {
    count_decision("too_late");  // the viewer has been at another edge meanwhile
    known->asked_about = 0;
    return;
  }
  count_decision("decided");
  adopt(*known, {known->decision.claimed_ms, break_number, *now_ms, usable.SerializeAsString()});
  begin_attempt(*known);
  exchange(*known, known->decision, &ad_decisions::conclude);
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

std::optional<ads::pod> ad_decisions::pod_of(const session_claims& session, const model::advertising& all,
                                             const model::ad_break& pause, segment_number number) const {
  const auto found = viewers_.find(session.session);
  if (found != viewers_.end() && !found->second.is_sure(pause, number)) {
    return std::nullopt;
  }
  const bool decided = found != viewers_.end() && applies(found->second.decision, pause);
  const ads::pod chosen = decided ? ads::fitting_pod(all, pause, found->second.chosen) : ads::pod();
  return chosen.empty() ? ads::planned_pod(all, pause, session) : chosen;
}

bool ad_decisions::knows_pod(const session_claims& session, const model::advertising& all,
                             const model::ad_break& pause) const {
  const auto found = viewers_.find(session.session);
  return found == viewers_.end() ? !all.has_server() : found->second.decision.break_number <= pause.number();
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
