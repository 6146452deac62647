// A batch of events takes its place in the feed by one compare-and-set, however large it is.
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "origin/ingest/requests/requests.h"
#include "origin/metadata/fingerprints.h"
#include "overlay/input/events.h"
#include "util/json.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

constexpr millis max_lead_ms = 10'000;
/// A larger batch would hold up seals in etcd's log, so it is stored as a blob.
constexpr std::size_t max_inline_bytes = std::size_t{32} << 10;
/// A smaller body is parsed sooner than it could be handed to a worker.
constexpr std::size_t max_body_on_loop_bytes = std::size_t{8} << 10;
/// Of events that no segment shows yet. A whole match of tracking is about half of it.
constexpr std::size_t max_backlog_bytes = std::size_t{256} << 20;
/// A frame that cannot be true is a tracker's glitch if a sound one came within so many events before it.
constexpr std::uint64_t max_glitch_events = 250;

class event_post final : public operation {
 public:
  event_post(const publishing_context& context, std::string name, std::string body, millis min_time_ms)
      : operation(context, std::move(name)), body_(share(std::move(body))), min_time_ms_(min_time_ms) {}

 private:
  void step(const match_metadata& match) override {
    if (body_ && !parse()) {
      return;
    }
    if (!parsed_.error.empty()) {
      answer({parsed_.status, parsed_.error});
    } else if (match.video().retired()) {
      answer({409, "The match ended over an hour ago and takes no more events.", match.stored_through() + 1});
    } else if (check_repeats(match)) {
      append(match);
    }
  }

  bool parse() {
    const shared_bytes body = std::exchange(body_, nullptr);
    if (body->size() <= max_body_on_loop_bytes) {
      parsed_ = overlay::parse_with_glitches(*body);
      return true;
    }
    compute(
        context().event_worker, [body] { return overlay::parse_with_glitches(*body); },
        then([this](overlay::event_batch parsed) { parsed_ = std::move(parsed); }));
    return false;
  }

  /// True once every line whose `seq` is taken has been found to be the stored event.
  bool check_repeats(const match_metadata& match) {
    if (checked_through_ != match.stored_through()) {
      checked_through_ = match.stored_through();
      checked_lines_ = 0;
    }
    for (; checked_lines_ < parsed_.events.size(); ++checked_lines_) {
      const overlay::event& line = parsed_.events[checked_lines_];
      const auto same = line.seq <= checked_through_ ? is_stored(match, line) : true;
      if (same == false) {
        answer_if_fresh(taken(match, line.seq));
      }
      if (same != true) {
        return false;
      }
    }
    return true;
  }

  /// Nothing while it cannot be told yet.
  std::optional<bool> is_stored(const match_metadata& match, const overlay::event& line) {
    if (line.seq > match.loaded_through()) {
      return std::nullopt;
    }
    if (line.seq > match.video().dropped_events()) {
      return match.batch_with(line.seq).at(line.seq).canonical() == line.canonical;
    }
    const std::string* page =
        fingerprint_page(record::event_fingerprints, match.id(), (line.seq - 1) / events_a_page);
    if (page == nullptr) {
      return std::nullopt;
    }
    return fingerprint_at(*page, (line.seq - 1) % events_a_page) == event_fingerprint(line.canonical);
  }

  [[nodiscard]] publish_result stored(std::uint64_t through) const {
    util::json body{{"stored_through", through}};
    if (!parsed_.glitches.empty()) {
      body["not_shown"] = {{"frames", parsed_.glitches.size()}, {"first", parsed_.glitches.begin()->second}};
    }
    return {200, util::dump(body)};
  }

  static publish_result taken(const match_metadata& match, std::uint64_t seq) {
    return {409, fmt::format("Another event has seq {}. Nothing was stored: go on from `expected`.", seq),
            match.stored_through() + 1};
  }

  /// Collects the lines that are new, or says why the batch is refused.
  std::optional<publish_result> collect(const match_metadata& match, event_list& fresh) const {
    const std::uint64_t first = match.stored_through() + 1;
    const millis now_ms = cluster_time_ms();
    for (const overlay::event& line : parsed_.events) {
      const std::uint64_t next = first + static_cast<std::uint64_t>(fresh.events_size());
      if (line.seq > next) {
        return publish_result{
            409,
            fmt::format("Event {} is missing before event {}. Nothing was stored: send the events "
                        "from `expected` on.",
                        next, line.seq),
            first};
      }
      if (line.seq == next && line.time_ms > now_ms + max_lead_ms) {
        return publish_result{
            422, fmt::format("Event {} is stamped {} ms ahead of the origins' clock, and the limit is "
                             "{}. Nothing was stored: use Unix milliseconds, and check both clocks.",
                             line.seq, line.time_ms - now_ms, max_lead_ms)};
      }
      if (line.seq == next && line.time_ms < min_time_ms_) {
        return publish_result{
            422, fmt::format(
                     "Event {} is stamped {}, which is not a time in Unix milliseconds. Nothing was stored.",
                     line.seq, line.time_ms)};
      }
      if (line.seq == next) {
        stored_event& added = *fresh.add_events();
        added.set_time_ms(line.time_ms);
        added.set_canonical(line.canonical);
      } else if (line.seq >= first &&
                 fresh.events(static_cast<int>(line.seq - first)).canonical() != line.canonical) {
        return taken(match, line.seq);
      }
    }
    return std::nullopt;
  }

  void append(const match_metadata& match) {
    stored_batch added;
    if (const auto refusal = collect(match, *added.mutable_list())) {
      answer_if_fresh(*refusal);
      return;
    }
    added.set_count(static_cast<std::uint64_t>(added.list().events_size()));
    if (added.count() == 0) {
      answer_if_fresh(stored(match.stored_through()));
      return;
    }
    const std::uint64_t sound_frame = std::max(match.last_sound_frame(), parsed_.last_sound_frame);
    const auto mistake = parsed_.glitches.upper_bound(
        std::max(match.stored_through(), sound_frame == 0 ? 0 : sound_frame + max_glitch_events));
    if (mistake != parsed_.glitches.end()) {
      answer_if_fresh({400, mistake->second});
      return;
    }
    const millis newest_ms =
        std::ranges::max(added.list().events() | std::views::transform(&stored_event::time_ms));
    if (!follows_namesake(match.video(), newest_ms - max_lead_ms)) {
      return;
    }
    if (match.event_bytes() > max_backlog_bytes) {
      answer(
          {503, "256 MiB of events are waiting for their video. Publish segments, then repeat this batch."});
      return;
    }
    if (added.list().ByteSizeLong() > max_inline_bytes) {
      const blob list = blob::of(added.list().SerializeAsString());
      if (!secure(list)) {
        return;
      }
      added.set_list_hash(list.hash);
    }
    event_head head;
    head.set_stored_through(match.stored_through() + added.count());
    head.set_last_sound_frame(sound_frame);
    const std::string head_key = key_of(record::event_head, match.id());
    commit(
        match.id(),
        {.conditions = {{head_key, match.events_at()}},
         .puts = {{key_of(record::batch, match.id(), match.stored_through() + 1), added.SerializeAsString()},
                  {head_key, head.SerializeAsString()}}},
        stored(head.stored_through()), [this] {
          if (!parsed_.glitches.empty()) {
            log::warn("a tracking frame is not shown",
                      {{"match", match_name()}, {"cause", parsed_.glitches.begin()->second}});
          }
        });
  }

  shared_bytes body_;  // until it is parsed
  millis min_time_ms_;
  overlay::event_batch parsed_;
  std::uint64_t checked_through_ = 0;
  std::size_t checked_lines_ = 0;
};

}  // namespace

submission post_events(const publish_queue& at, std::string name, std::string json_lines,
                       millis min_time_ms) {
  const std::size_t size = json_lines.size();
  return {std::make_shared<event_post>(at.context(), std::move(name), std::move(json_lines), min_time_ms),
          lane::events, size};
}

}  // namespace touchline::origin
