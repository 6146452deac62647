#include "sessions/replica/copy_counter.h"

#include <algorithm>

#include "sessions/model/record_codec.h"

namespace touchline::sessions {
namespace {

/// Draws that are a segment and this much apart are no copies of each other.
constexpr millis memory_ms = 10'000;
/// An edge that has reported no draw for a segment and two rounds has no share.
constexpr millis edge_memory_ms = 2 * segment_period_ms;
constexpr millis judge_every_ms = 1000;
constexpr millis count_period_ms = 100;
constexpr std::size_t max_counted_draws = 512;

/// Stretches of the match with gaps between them that one player would not leave.
std::uint32_t places_in(std::vector<timed_draw> draws) {
  std::ranges::sort(draws, {}, &timed_draw::number);
  std::uint32_t places = 1;
  for (std::size_t index = 1; index < draws.size(); ++index) {
    places += draws[index].number - draws[index - 1].number > max_step ? 1 : 0;
  }
  return places;
}

}  // namespace

void copy_counter::observe(shard_id shard, const wire::batch& batch, wire::answer& answer) {
  if (!batch.has_drawn()) {
    return;
  }
  now_ms_ = clock_.now_ms();
  forget_old();
  const wire::draw_report& report = batch.drawn();
  last_report& last = reports_[{report.edge(), shard}];
  // An edge that has restarted counts from 1 again, and is believed once its old reports are forgotten.
  const bool is_new = report.serial() > last.serial || now_ms_ - last.heard_ms > memory_ms;
  last = is_new ? last_report{report.serial(), now_ms_} : last;
  std::span<const std::uint32_t> draws(report.draws().data(), is_new ? report.draws_size() : 0);
  first_round_ms_ = first_round_ms_.value_or(now_ms_);
  const bool can_tell = now_ms_ - *first_round_ms_ > time_to_tell_ms(report.segment_ms());
  std::span<const std::uint32_t> held(report.held().data(), can_tell ? 0 : report.held_size());
  record_reader records(batch.records());
  for (std::uint32_t index = 0; (!draws.empty() || !held.empty() || !suspects_.empty()) && records.next();
       ++index) {
    if (!held.empty() && held.front() == index) {
      held = held.subspan(1);
      adopt(records.key(), report);
    }
    for (; draws.size() >= 3 && draws[0] == index; draws = draws.subspan(3)) {
      count(records.key(), report, draws[1], draws[2]);
    }
    const auto found = suspects_.empty() ? suspects_.end() : suspects_.find(records.key());
    if (found != suspects_.end() && now_ms_ <= found->second.until_ms) {
      judge(found->first, found->second);
      name(found->second, index, answer);
    }
  }
}

/// Only once, or the edge and this replica would keep each other's hold going.
void copy_counter::adopt(const session_key& key, const wire::draw_report& report) {
  if (suspect& watched = suspects_[key]; watched.shared_until_ms == 0) {
    watched.until_ms = watched.shared_until_ms = now_ms_ + report.segment_ms() + memory_ms;
    watched.most_copies = std::max(watched.most_copies, several_screens);
  }
}

millis copy_counter::age_of(const draw& one) const {
  return static_cast<std::uint16_t>((now_ms_ / count_period_ms) - one.tick) * count_period_ms;
}

void copy_counter::count(const session_key& key, const wire::draw_report& report, segment_number number,
                         std::uint32_t copies) {
  const millis lately_ms = report.segment_ms() + memory_ms;
  const bool was_suspected = !suspects_.empty() && suspects_.contains(key);
  const millis kept_ms = was_suspected ? 2 * time_to_tell_ms(report.segment_ms()) : lately_ms;
  history& past = recent_[key];
  past.until_ms = now_ms_ + lately_ms;
  auto& draws = past.draws;
  draws.erase(draws.begin(),
              std::ranges::find_if(draws, [&](const draw& each) { return age_of(each) <= kept_ms; }));
  if (draws.size() == max_counted_draws) {  // those who lead a crowd are evidence enough
    draws.erase(std::ranges::min_element(draws, {}, &draw::number));
  }
  draws.push_back({number, static_cast<std::uint16_t>(std::min<std::uint32_t>(copies, UINT16_MAX)),
                   static_cast<std::uint16_t>(now_ms_ / count_period_ms)});
  std::uint32_t of_number = 0;
  double drawn_ms = 0;
  for (const draw& each : draws) {
    const std::uint32_t lately = age_of(each) <= lately_ms ? each.copies : 0;
    of_number += each.number == number ? lately : 0;
    drawn_ms += static_cast<double>(lately) * report.segment_ms();
  }
  const bool copied = copies > 0 && of_number >= several_screens;
  const bool suspicious = copied || drawn_ms >= min_screens_worth * static_cast<double>(lately_ms);
  if (!suspicious && !was_suspected) {
    return;
  }
  suspect& watched = suspects_[key];
  watched.has_drawn = true;
  watched.segment_ms = report.segment_ms();
  watched.edges[report.edge()] = now_ms_ + report.segment_ms() + edge_memory_ms;
  watched.most_copies = std::max(watched.most_copies, of_number);
  if (suspicious) {
    watched.until_ms = past.until_ms;
  }
  if (copies > 0 && of_number > 1 && now_ms_ < watched.shared_until_ms) {
    watched.until_ms = watched.shared_until_ms = past.until_ms;
  }
}

std::vector<timed_draw> copy_counter::draws_within(const session_key& key, millis age_ms) {
  std::vector<timed_draw> found;
  for (const draw& each : recent_[key].draws) {
    if (age_of(each) <= age_ms) {
      found.push_back({each.number, each.copies, age_of(each)});
    }
  }
  return found;
}

void copy_counter::judge(const session_key& key, suspect& watched) {
  if (now_ms_ - watched.judged_ms < judge_every_ms || !std::exchange(watched.has_drawn, false)) {
    return;
  }
  watched.judged_ms = now_ms_;
  const millis segment_ms = watched.segment_ms;
  std::uint32_t screens = screens_playing(draws_within(key, 2 * time_to_tell_ms(segment_ms)), segment_ms);
  if (now_ms_ < watched.shared_until_ms) {
    screens = std::max(screens, places_in(draws_within(key, segment_ms + edge_memory_ms)));
  }
  watched.most_copies = std::max(watched.most_copies, screens);
  if (screens >= several_screens) {
    watched.until_ms = watched.shared_until_ms = now_ms_ + segment_ms + memory_ms;
  }
}

void copy_counter::name(const suspect& watched, std::uint32_t index, wire::answer& answer) const {
  wire::shared_session& named = *answer.add_shared();
  named.set_index(index);
  named.set_only_suspected(now_ms_ >= watched.shared_until_ms);
  named.set_edges(static_cast<std::uint32_t>(
      std::ranges::count_if(watched.edges, [this](const auto& each) { return now_ms_ <= each.second; })));
  named.set_copies(watched.most_copies);
}

void copy_counter::forget_old() {
  if (now_ms_ - swept_ms_ < memory_ms) {
    return;
  }
  swept_ms_ = now_ms_;
  const auto lapsed = [this](const auto& each) { return now_ms_ > each.second.until_ms; };
  absl::erase_if(recent_, lapsed);
  absl::erase_if(suspects_, lapsed);
  absl::erase_if(reports_, [this](const auto& each) { return now_ms_ - each.second.heard_ms > memory_ms; });
}

}  // namespace touchline::sessions
