#include "rehearsal/checker/response_checker.h"

#include <fmt/format.h>

#include <algorithm>

namespace touchline::rehearsal {
namespace {

constexpr int answers_a_turn = 64;
constexpr std::size_t most_waiting = 1'000'000;
constexpr segment_number shelved_segments = 6;

}  // namespace

response_checker::response_checker(const name_table& names, const match_facts& facts, counters& results,
                                   std::string match, bool peer)
    : names_(names),
      facts_(facts),
      results_(results),
      match_(std::move(match)),
      peer_(peer),
      watch_(names, facts, results) {}

void response_checker::take(viewer_record& who, const player::delivery& got) {
  answer_record& answer = waiting_.emplace_back(answer_record{.who = &who,
                                                              .number = got.number,
                                                              .node = names_.node_at(got.origin),
                                                              .asked_ms = got.asked_ms,
                                                              .sent_ms = got.sent_ms,
                                                              .received_ms = got.received_ms,
                                                              .misses = std::move(who.misses)});
  if (got.arrived_ms) {
    watch_.note_arrival(got.number, answer.node, *got.arrived_ms);
  }
  if (const std::optional<flaw> wrong = read_box(got, answer)) {
    convict(answer, *wrong);
  } else {
    answer.overlay = shelf_.keep(got.number, *got.parts);
  }
}

std::optional<flaw> response_checker::read_box(const player::delivery& got, answer_record& answer) const {
  if (!got.parts || (!got.box && !peer_)) {
    return flaw{topic::bytes, "it does not start with a well-formed viewer box and overlay box"};
  }
  if (peer_) {
    answer.preferences = answer.who->preferences.confirmed.back();
    return std::nullopt;
  }
  if (got.box->session != answer.who->session) {
    return flaw{topic::bytes, fmt::format("its viewer box is for session {:?}", got.box->session)};
  }
  if (got.box->segment != got.number) {
    return flaw{topic::sequence, fmt::format("its viewer box is that of segment {}", got.box->segment)};
  }
  answer.has_receipt = !got.box->receipt.empty();
  if (got.box->preferences) {
    const auto choice = names_.find(got.box->preferences->names);
    if (!choice) {
      return flaw{topic::preferences, "its preferences are not from the catalogue"};
    }
    answer.preferences = {.version = got.box->preferences->version, .choice = *choice};
  }
  return std::nullopt;
}

void response_checker::take_departure(viewer_record& who, millis left_ms) {
  waiting_.push_back(
      {.who = &who, .received_ms = left_ms, .misses = std::move(who.misses), .departure = true});
}

bool response_checker::judge_some(millis received_by_ms, bool all_told) {
  for (int judged = 0; judged < answers_a_turn; ++judged) {
    if (waiting_.empty() || waiting_.front().received_ms > received_by_ms) {
      shelf_.forget_before(facts_.segment_count() - std::min(facts_.segment_count(), shelved_segments));
      return false;
    }
    const answer_record& answer = waiting_.front();
    if (answer.departure) {
      watch_.time_departure(answer);
    } else if (facts_.segment(answer.number) != nullptr) {
      judge_answer(answer);
    } else if (all_told || waiting_.size() > most_waiting) {
      convict(answer, {topic::sequence, "no such segment was published"});
    } else {
      return false;
    }
    waiting_.pop_front();
  }
  return true;
}

void response_checker::judge_answer(const answer_record& answer) {
  const wire::segment& published = *facts_.segment(answer.number);
  const std::uint32_t second = facts_.second(answer.received_ms);
  results_.add(count::answers, second);
  if (answer.number != answer.who->next) {
    convict(answer, {topic::sequence, fmt::format("the viewer's next number was {}", answer.who->next)});
  }
  outcome got = outcome::wrong;
  if (answer.overlay) {
    const descriptor_verdict& verdict = verdict_on(*answer.overlay, published);
    if (const auto wrong = verdict.wrong ? verdict.wrong : check_personal(answer, published)) {
      convict(answer, *wrong);
    } else {
      got = verdict.choice ? outcome::own_overlay : outcome::plain;
      report_sighting(answer);
    }
  }
  if (got == outcome::plain) {
    results_.add(count::plain, second);
    results_.add(count::unsure, 0, answer.preferences ? 0 : 1);
    convict(answer,
            {topic::plain, answer.preferences ? "it was plain" : "it was plain, and had no preferences"});
  }
  watch_.time_answer(answer, got);
}

const descriptor_verdict& response_checker::verdict_on(cached_overlay& overlay,
                                                       const wire::segment& published) {
  if (overlay.verdict) {
    return *overlay.verdict;
  }
  const segment_number number = published.number();
  std::uint64_t previous_feed_seq = 0;
  if (number > 0) {
    const auto seen = feed_seqs_.find(number - 1);
    previous_feed_seq = seen != feed_seqs_.end() ? seen->second : facts_.segment(number - 1)->most_feed_seq();
  }
  descriptor_verdict& verdict = overlay.verdict.emplace(
      check_descriptor(overlay.descriptor, {facts_, names_, match_, published, previous_feed_seq, !peer_}));
  if (!verdict.wrong && overlay.base_digest != published.base_digest()) {
    verdict.wrong = {topic::bytes,
                     fmt::format("its {} base bytes are not those published", overlay.base->size())};
  }
  if (!verdict.wrong) {
    feed_seqs_.try_emplace(number, verdict.feed_seq);
  }
  return verdict;
}

std::optional<flaw> response_checker::check_personal(const answer_record& answer,
                                                     const wire::segment& published) const {
  const std::optional<combination>& shown = answer.overlay->verdict->choice;
  if (!peer_ && answer.has_receipt != shown.has_value()) {
    return flaw{topic::impressions, shown ? "it has no receipt" : "it is plain, but has a receipt"};
  }
  if (shown && (!answer.preferences || answer.preferences->choice != *shown)) {
    return flaw{topic::preferences, fmt::format("its overlay is {}, which its viewer box does not name",
                                                names_.describe(*shown))};
  }
  if (!answer.preferences) {
    return std::nullopt;
  }
  const std::string objection = answer.who->preferences.objection(
      *answer.preferences, std::max(answer.sent_ms, published.published_ms()));
  if (objection.empty()) {
    return std::nullopt;
  }
  return flaw{topic::preferences,
              fmt::format("it carries version {} ({}), but {}", answer.preferences->version,
                          names_.describe(answer.preferences->choice), objection)};
}

void response_checker::report_sighting(const answer_record& answer) {
  cached_overlay& overlay = *answer.overlay;
  const auto site =
      static_cast<std::uint16_t>(names_.site_of(answer.node).value_or(answer.who->nearest_site));
  if (std::ranges::find(overlay.reported_sites, site) != overlay.reported_sites.end()) {
    return;
  }
  overlay.reported_sites.push_back(site);
  wire::sighting& seen = sightings_.emplace_back();
  seen.set_segment(answer.number);
  seen.set_combination(overlay.verdict->choice ? overlay.verdict->choice->packed() : plain_combination);
  seen.set_site(site);
  seen.set_digest(overlay.digest);
  seen.set_feed_seq(overlay.verdict->feed_seq);
}

void response_checker::convict(const answer_record& answer, const flaw& wrong) {
  results_.find(wrong.about,
                [&] { return fmt::format("{}: {}", describe(answer, names_, facts_), wrong.detail); });
}

}  // namespace touchline::rehearsal
