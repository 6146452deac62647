#include "rehearsal/checker/response_checker.h"

#include <fmt/format.h>

#include <algorithm>

#include "ads/pod.h"
#include "overlay/input/picture_choices.h"
#include "rehearsal/checker/picture_choice_check.h"
#include "render/base_choice.h"

namespace touchline::rehearsal {
namespace {

constexpr int responses_per_turn = 64;
constexpr std::size_t max_waiting = 1'000'000;
constexpr segment_number cached_segments = 6;

violation malformed() {
  return {topic::bytes, "it does not start with a well-formed viewer box and overlay box"};
}

bool has_plain(const response_record& response) {
  return !response.overlay->verdict->choice || std::ranges::any_of(response.earlier, [](const auto& each) {
    return !each.overlay->verdict->choice;
  });
}

/// A stream's last box names none.
std::string ads_named(const player::delivery& got) {
  const auto box = got.streamed.empty() ? got.box : player::read_viewer_box(got.streamed.front().viewer_json);
  return !box || box->ads[0].empty()
             ? std::string(got.redirected_ads)
             : fmt::format("{}{}{}", box->ads[0], box->ads[1].empty() ? "" : ",", box->ads[1]);
}

std::optional<violation> check_receipt(const response_record& response) {
  const bool plain = has_plain(response);
  const bool sponsored = !plain && response.overlay->verdict->choice->sponsor != no_sponsor;
  const bool earns =
      sponsored && std::ranges::all_of(response.earlier, [&](const earlier_parts& each) {
        return each.overlay->verdict->choice->sponsor == response.overlay->verdict->choice->sponsor;
      });
  if (response.has_receipt == earns) {
    return std::nullopt;
  }
  if (earns) {
    return violation{topic::impressions, "it has no receipt"};
  }
  if (plain) {
    return violation{topic::impressions, "it is plain, but has a receipt"};
  }
  return violation{topic::impressions,
                   fmt::format("it shows {}, but has a receipt", sponsored ? "two sponsors" : "no sponsor")};
}

}  // namespace

response_checker::response_checker(const name_table& names, const match_facts& facts, counters& results,
                                   std::string match, bool peer, ladder_settings ladder, bool pixels)
    : names_(names),
      facts_(facts),
      results_(results),
      match_(std::move(match)),
      peer_(peer),
      cache_(pixels),
      tracks_(names, facts, results, std::move(ladder)),
      latency_(names, facts, results) {}

void response_checker::take(viewer_record& who, const player::delivery& got) {
  response_record& response = waiting_.emplace_back(response_record{.who = &who,
                                                                    .number = got.number,
                                                                    .node = names_.node_at(got.origin),
                                                                    .wanted_ms = got.wanted_ms,
                                                                    .sent_ms = got.sent_ms,
                                                                    .received_ms = got.received_ms,
                                                                    .misses = std::move(who.misses),
                                                                    .rendition = who.rendition});
  response.chosen_by_edge = static_cast<track_id>(got.track.value_or(who.rendition));
  response.from_cdn = got.from_cdn;
  response.redirected = got.from_cdn && !got.box && uses_playlist(who.kind);
  response.sought = std::exchange(who.sought, std::nullopt);
  response.rewound = who.rewound;
  if (got.arrived_ms) {
    latency_.note_arrival(got.number, response.node, *got.arrived_ms);
  }
  response.has_receipt = got.box && !got.box->receipt.empty();
  std::optional<violation> wrong =
      got.parts ? read_box(got.box, response, response.preferences) : malformed();
  if (!wrong) {
    response.overlay =
        got.streamed.empty() ? cache_.keep(got.number, *got.parts) : cache_.keep(got.number, got.streamed);
    wrong = read_parts(got.streamed, response);
    response.ads = ads_named(got);
    if (!response.ads.empty()) {
      cache_.keep_ad_video(*response.overlay, got.pieces());
    }
  }
  if (wrong) {
    response.overlay = nullptr;
    report_violation(response, *wrong);
  }
}

std::optional<violation> response_checker::read_box(const std::optional<player::viewer_box>& box,
                                                    const response_record& response,
                                                    std::optional<preference_state>& shown) const {
  if (response.redirected) {
    return std::nullopt;
  }
  if (peer_) {
    shown = response.who->preferences.confirmed.back();
    return std::nullopt;
  }
  if (!box) {
    return malformed();
  }
  if (box->session != response.who->session) {
    return violation{topic::bytes, fmt::format("its viewer box is for session {:?}", box->session)};
  }
  if (box->segment != response.number) {
    return violation{topic::sequence, fmt::format("its viewer box is that of segment {}", box->segment)};
  }
  if (box->preferences) {
    const auto choice = names_.find(box->preferences->names);
    if (!choice) {
      return violation{topic::preferences, "its preferences are not from the catalogue"};
    }
    shown = {.version = box->preferences->version, .choice = *choice};
  }
  return std::nullopt;
}

std::optional<violation> response_checker::read_parts(std::span<const player::segment_parts> streamed,
                                                      response_record& response) const {
  std::optional<preference_state> after = response.preferences;
  for (int index = static_cast<int>(streamed.size()) - 1; index >= 0; --index) {
    const player::segment_parts& part = streamed[index];
    const auto box = player::read_viewer_box(part.viewer_json);
    std::optional<preference_state> shown;
    if (auto wrong = read_box(box, response, shown)) {
      return wrong;
    }
    if (!box->receipt.empty()) {
      return violation{topic::impressions, "its receipt came before its last part"};
    }
    const bool same_overlay =
        index + 1 == std::ssize(streamed) || part.descriptor == streamed[index + 1].descriptor;
    if (std::exchange(after, shown) != shown || !same_overlay) {
      auto overlay = std::make_shared<cached_overlay>(*response.overlay);
      overlay->descriptor = part.descriptor;
      overlay->unlike_any_whole = true;
      overlay->verdict.reset();
      response.earlier.push_back({std::move(overlay), shown, index});
    }
  }
  return std::nullopt;
}

void response_checker::take_departure(viewer_record& who, millis left_ms) {
  waiting_.push_back({.who = &who,
                      .received_ms = left_ms,
                      .misses = std::move(who.misses),
                      .sought = who.sought,
                      .rewound = who.rewound,
                      .departure = true});
}

bool response_checker::check_some(millis received_by_ms, bool publishing_ended) {
  if (facts_.awaits_break() && !publishing_ended) {
    return false;
  }
  count_ad_events();
  for (int checked = 0; checked < responses_per_turn; ++checked) {
    if (waiting_.empty() || waiting_.front().received_ms > received_by_ms) {
      const segment_number oldest =
          facts_.segment_count() - std::min(facts_.segment_count(), cached_segments);
      cache_.forget_before(oldest);
      tracks_.forget_before(oldest);
      tracks_.check_commentaries(publishing_ended);
      return false;
    }
    const response_record& response = waiting_.front();
    if (response.sought) {  // it is owed nothing from before
      response.who->next = *response.sought;
      response.who->joined_ms = response.who->last_response_ms;
    }
    if (response.departure) {
      latency_.time_departure(response);
    } else if (facts_.segment(response.number) != nullptr) {
      check_response(response);
    } else if (publishing_ended || waiting_.size() > max_waiting) {
      report_violation(response, {topic::sequence, "no such segment was published"});
    } else {
      return false;
    }
    waiting_.pop_front();
  }
  return true;
}

void response_checker::check_response(const response_record& response) {
  const wire::segment& published = *facts_.segment(response.number);
  const std::uint32_t second = facts_.second(response.received_ms);
  results_.add(count::answers, second);
  if (response.number != response.who->next) {
    report_violation(response,
                     {topic::sequence, fmt::format("the viewer's next number was {}", response.who->next)});
  }
  outcome got = outcome::wrong;
  if (response.overlay) {
    if (const auto wrong = check_overlays(response, published)) {
      report_violation(response, *wrong);
    } else {
      got = has_plain(response) && response.ads.empty() ? outcome::plain : outcome::own_overlay;
      check_rendition(response, published);
      report_overlay(response);
    }
  }
  results_.add(count::from_cdn, second, response.from_cdn ? 1 : 0);
  results_.add(count::plain, second, got == outcome::plain ? 1 : 0);
  if (got == outcome::plain && !response.from_cdn) {
    results_.add(count::without_preferences, 0, response.preferences ? 0 : 1);
    report_violation(response, {topic::plain, response.preferences ? "it was plain"
                                                                   : "it was plain, and had no preferences"});
  }
  latency_.time_response(response, got);
}

const descriptor_verdict& response_checker::verdict_on(cached_overlay& overlay,
                                                       const response_record& response,
                                                       const wire::segment& published) {
  if (overlay.verdict) {
    return *overlay.verdict;
  }
  const segment_number number = published.number();
  std::uint64_t previous_feed_seq = 0;
  if (number > 0) {
    const auto seen = feed_seqs_.find(number - 1);
    previous_feed_seq = seen != feed_seqs_.end() ? seen->second : facts_.segment(number - 1)->max_feed_seq();
  }
  descriptor_verdict& verdict = overlay.verdict.emplace(
      check_descriptor(overlay.descriptor, {facts_, names_, match_, published, previous_feed_seq, !peer_}));
  if (overlay.ad_video) {  // it is checked against each viewer's own ads
    feed_seqs_.try_emplace(number, verdict.wrong ? published.max_feed_seq() : verdict.feed_seq);
    return verdict;
  }
  if (!verdict.wrong && !published.renditions().empty()) {
    verdict.wrong = tracks_.check_video(overlay, published);
  } else if (!verdict.wrong && overlay.base_digest != published.base_digest()) {
    verdict.wrong = {topic::bytes,
                     fmt::format("its {} base bytes are not those published", overlay.base->size())};
  }
  if (!verdict.wrong) {
    feed_seqs_.try_emplace(number, verdict.feed_seq);
    if (overlay.spliced && overlay.base && !overlay.unlike_any_whole) {
      tracks_.sample(overlay, published, describe(response, names_, facts_));
    }
  }
  return verdict;
}

std::optional<violation> response_checker::check_overlays(const response_record& response,
                                                          const wire::segment& published) {
  if (auto wrong = check_overlay(*response.overlay, response.preferences, published.published_ms(), response,
                                 published)) {
    return wrong;
  }
  for (const auto& [overlay, preferences, last] : response.earlier) {
    const millis made_ms = last < published.parts_published_ms_size() ? published.parts_published_ms(last)
                                                                      : published.published_ms();
    if (auto wrong = check_overlay(*overlay, preferences, made_ms, response, published)) {
      return wrong;
    }
  }
  if (const ad_window due = ads_due(facts_, response.who->session, response.number);
      due || response.overlay->ad_video) {
    return check_in_break(response, due, published);
  }
  if (auto wrong = check_picture(response, published)) {
    return wrong;
  }
  return peer_ || response.redirected ? std::nullopt : check_receipt(response);
}

/// A segment's first part decides its picture.
std::optional<violation> response_checker::check_picture(const response_record& response,
                                                         const wire::segment& published) {
  const bool uniform = response.earlier.empty();
  const descriptor_verdict& shown =
      (uniform ? response.overlay : response.earlier.back().overlay)->verdict.value();
  const std::optional<preference_state>& named =
      uniform ? response.preferences : response.earlier.back().preferences;
  if (!overlay::has_pictures(names_.catalogue()) || !shown.choice || !named) {
    return std::nullopt;
  }
  // An edge waits before it falls back, and those who ask meanwhile share that wait.
  const millis age_ms = response.received_ms - published.published_ms();
  const bool may_fall_back = age_ms >= render::further_base_wait_ms &&
                             (age_ms < segment_period_ms ||
                              response.received_ms - response.sent_ms >= render::further_base_wait_ms ||
                              facts_.soon_after_fault(response.received_ms));
  return check_picture_choice(shown, {named->choice, response.number, may_fall_back}, names_.catalogue(),
                              results_);
}

std::optional<violation> response_checker::check_in_break(const response_record& response,
                                                          const ad_window& due,
                                                          const wire::segment& published) {
  const bool is_ad = response.overlay->ad_video != nullptr;
  results_.add(is_ad ? count::ad_answers : count::ads_missed);
  const bool may_be_match = (!response.preferences && !response.redirected) ||
                            facts_.under_fault(response.node, response.sent_ms, response.received_ms);
  if (is_ad ? !due || response.ads != names_of(due) : !may_be_match) {
    return violation{topic::bytes, fmt::format("it has {} in place of {}", is_ad ? response.ads : "the match",
                                               due ? names_of(due) : "the match")};
  }
  if (response.has_receipt != is_ad && !response.redirected) {
    return violation{topic::impressions,
                     is_ad ? "it has an ad, but no receipt" : "it has a receipt, but not its ad"};
  }
  return is_ad ? tracks_.check_ads(*response.overlay, due, response.chosen_by_edge, published) : std::nullopt;
}

void response_checker::count_ad_events() {
  for (const auto& [who, number] : std::exchange(ad_receipts_, {})) {
    const ad_window due = ads_due(facts_, who->session, number);
    if (due) {
      for (const impression& event :
           acknowledged_ads_[who].add(ads::play_of(facts_.advertising(), due, number), number)) {
        results_.add(count::ad_events, event.sponsor);
      }
    }
  }
}

std::optional<violation> response_checker::check_overlay(cached_overlay& overlay,
                                                         std::optional<preference_state> named,
                                                         millis published_ms, const response_record& response,
                                                         const wire::segment& published) {
  const descriptor_verdict& verdict = verdict_on(overlay, response, published);
  if (verdict.wrong) {
    return verdict.wrong;
  }
  if (verdict.choice && response.redirected) {
    named =
        response.who->preferences.newest_to_show(names_.catalogue(), *verdict.choice, response.received_ms);
  }
  if (verdict.choice && (!named || named->choice.language != verdict.choice->language ||
                         named->choice.stats != verdict.choice->stats)) {
    return violation{topic::preferences, fmt::format("its overlay is {}, which its viewer box does not name",
                                                     names_.describe(*verdict.choice))};
  }
  if (verdict.choice && verdict.choice->sponsor != no_sponsor && named) {
    const std::string fault = response.who->turns.take(names_.catalogue(), response.number,
                                                       named->choice.sponsor, verdict.choice->sponsor);
    if (!fault.empty()) {
      return violation{topic::preferences,
                       fmt::format("its overlay is {}, {}", names_.describe(*verdict.choice), fault)};
    }
  }
  const std::string violation_reason =
      named ? response.who->preferences.violation_reason(*named, std::max(response.sent_ms, published_ms))
            : "";
  if (violation_reason.empty()) {
    return std::nullopt;
  }
  return violation{topic::preferences, fmt::format("it carries version {} ({}), but {}", named->version,
                                                   names_.describe(named->choice), violation_reason)};
}

/// An edge that is short of bandwidth may choose a lower rendition than was asked for, and says so. Origins
/// that gave up waiting for a track put another's video in it.
void response_checker::check_rendition(const response_record& response, const wire::segment& published) {
  const std::uint32_t sent = response.overlay->rendition;
  const track_id chosen = response.chosen_by_edge;
  results_.add(count::renditions, sent);
  results_.add(count::other_rendition, 0, sent != response.rendition ? 1 : 0);
  if (chosen != response.rendition) {
    results_.add(count::lowered_by_edges, 0);
    report_violation(response,
                     {chosen < response.rendition ? topic::bytes : topic::rendition,
                      fmt::format("its edge chose rendition {} in place of {}", chosen, response.rendition)});
  }
  if (sent != chosen) {
    results_.add(count::filled_in_by_origins, 0);
    const bool wrong = sent < chosen && !published.disturbed();
    report_violation(response,
                     {wrong ? topic::bytes : topic::rendition,
                      fmt::format("it is rendition {} in place of {}, {}", sent, chosen,
                                  wrong ? "though no fault held an origin" : "as the origins filled it in")});
  }
}

void response_checker::report_overlay(const response_record& response) {
  cached_overlay& overlay = *response.overlay;
  const auto site =
      static_cast<std::uint16_t>(names_.site_of(response.node).value_or(response.who->nearest_site));
  if (overlay.unlike_any_whole || overlay.ad_video ||
      std::ranges::find(overlay.reported_sites, site) != overlay.reported_sites.end()) {
    return;
  }
  overlay.reported_sites.push_back(site);
  wire::overlay_seen& seen = overlays_seen_.emplace_back();
  seen.set_segment(response.number);
  const std::uint64_t plain = overlay.verdict->clean ? plain_clean_combination : plain_combination;
  seen.set_combination(overlay.verdict->choice ? overlay.verdict->choice->packed() : plain);
  seen.set_site(site);
  seen.set_rendition(overlay.rendition);
  seen.set_digest(overlay.digest);
  seen.set_feed_seq(overlay.verdict->feed_seq);
}

void response_checker::report_violation(const response_record& response, const violation& wrong) {
  results_.find(wrong.about,
                [&] { return fmt::format("{}: {}", describe(response, names_, facts_), wrong.detail); });
}

}  // namespace touchline::rehearsal
