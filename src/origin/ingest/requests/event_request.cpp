// A batch of events takes its place in the feed by one compare-and-set, however large it is.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>

#include "feed/packing.h"
#include "origin/ingest/requests/requests.h"
#include "origin/metadata/fingerprints.h"
#include "overlay/input/events.h"
#include "util/json.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

constexpr millis max_event_lead_ms = 10'000;
/// A larger batch would hold up seals in etcd's log, so it is stored as a blob.
constexpr std::size_t max_inline_bytes = std::size_t{32} << 10;
/// A smaller body is parsed sooner than it could be handed to a worker.
constexpr std::size_t max_body_on_loop_bytes = std::size_t{8} << 10;
/// Of events that no segment shows yet. A whole match of tracking is about half of it.
constexpr std::size_t max_backlog_bytes = std::size_t{256} << 20;
/// A frame that cannot be true is a tracker's glitch if a sound one came within so many events before it.
constexpr std::uint64_t max_glitch_events = 250;

/// Summaries lie in etcd itself.
constexpr std::size_t max_batch_summary_bytes = std::size_t{512} << 10;
constexpr std::size_t max_match_summary_bytes = std::size_t{8} << 20;
constexpr std::int64_t summary_records_a_read = 512;
constexpr std::ptrdiff_t events_a_listing = 1000;

/// Every member of etcd stores each byte twice, and frames of tracking are much alike.
void pack_if_it_pays(stored_batch& batch) {
  if (const std::size_t bytes = batch.list().ByteSizeLong(); bytes <= max_packed_list_bytes) {
    if (std::string packed = feed::pack_message(batch.list());
        packed.size() < std::min(bytes, max_inline_bytes)) {
      batch.set_packed_list(std::move(packed));
    }
  }
}

class event_operation : public operation {
 protected:
  using operation::operation;

  /// True if this origin has all that the event head names. Otherwise it starts to read them.
  bool has_summaries(const match_metadata& match) {
    const std::uint64_t held = match.summaries().through();
    if (held >= match.events().summarised_through()) {
      return true;
    }
    if (std::exchange(read_from_, held) == held) {
      answer({503, "This origin could not read the match's earlier events. Repeat the request."});
      return false;
    }
    key_range rest = range_of(record::event_summaries, match.id(), held, match.events().summarised_through());
    rest.limit = summary_records_a_read;
    context().feed.refresh({rest}, then([](const outcome&) {}));
    return false;
  }

 private:
  std::optional<std::uint64_t> read_from_;
};

class event_listing final : public event_operation {
 public:
  event_listing(const publishing_context& context, std::string name, std::uint64_t from,
                const std::optional<std::string>& id)
      : event_operation(context, std::move(name)),
        from_(from),
        member_(id ? R"("id":)" + util::dump(*id) : "") {}

 private:
  [[nodiscard]] freshness needs() const override { return freshness::since_request; }

  void step(const match_metadata& match) override {
    if (match.video().retired()) {
      answer({410, "The match ended over an hour ago, and its events are no longer kept."});
    } else if (has_summaries(match)) {
      const std::vector<event_summary>& all = match.summaries().all();
      auto end = std::ranges::lower_bound(all, from_, {}, &event_summary::seq);
      std::vector<std::string_view> texts;
      for (; end != all.end() && std::ssize(texts) < events_a_listing; ++end) {
        if (end->text().find(member_) != std::string::npos) {
          texts.emplace_back(end->text());
        }
      }
      answer({200, fmt::format(R"({{"stored_through":{},"events":[{}]{}{}}})", match.stored_through(),
                               fmt::join(texts, ","),
                               end == all.end() ? "" : fmt::format(R"(,"next":{})", end->seq()),
                               match.events().lacks_summaries() ? R"(,"incomplete":true)" : "")});
    }
  }

  std::uint64_t from_;
  std::string member_;  // that a summary must have, as it is spelled there
};

class event_post final : public event_operation {
 public:
  event_post(const publishing_context& context, std::string name, std::string body, millis min_time_ms)
      : event_operation(context, std::move(name)), body_(share(std::move(body))), min_time_ms_(min_time_ms) {}

 private:
  void step(const match_metadata& match) override {
    if (body_ && !parse()) {
      return;
    }
    if (!parsed_.error.empty()) {
      answer({parsed_.status, parsed_.error});
    } else if (match.video().retired()) {
      answer({409, "The match ended over an hour ago and takes no more events.", match.stored_through() + 1});
    } else if (parsed_.named) {
      number_and_append(match);
    } else if (check_repeats(match)) {
      append(match, parsed_, match.events());
    }
  }

  void number_and_append(const match_metadata& match) {
    const auto sizes = parsed_.events |
                       std::views::transform([](const overlay::event& each) { return each.summary.size(); });
    if (std::accumulate(sizes.begin(), sizes.end(), std::size_t{0}) > max_batch_summary_bytes) {
      answer(too_many());
      return;
    }
    if (!has_summaries(match)) {
      return;
    }
    event_head head = match.events();
    const overlay::event_batch numbered =
        overlay::event_register(&match.summaries().names())
            .number(parsed_, match.stored_through() + 1, *head.mutable_sources());
    append(match, numbered, std::move(head));
  }

  bool parse() {
    const shared_bytes body = std::exchange(body_, nullptr);
    if (body->size() <= max_body_on_loop_bytes) {
      parsed_ = overlay::parse_with_glitches(*body);
      return true;
    }
    compute(
        context().event_worker,
        [body, request = weak_from_this()] {
          return request.expired() ? overlay::event_batch{} : overlay::parse_with_glitches(*body);
        },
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

  [[nodiscard]] publish_result stored(const overlay::event_batch& batch, std::uint64_t through) const {
    if (!batch.error.empty()) {
      return {batch.status, batch.error + ". The batch's other events are stored."};
    }
    util::json body{{"stored_through", through}};
    if (parsed_.named) {
      body["repeats"] = parsed_.events.size() - batch.events.size();
    }
    if (!batch.glitches.empty()) {
      body["not_shown"] = {{"frames", batch.glitches.size()}, {"first", batch.glitches.begin()->second}};
    }
    return {200, util::dump(body)};
  }

  static publish_result too_many() {
    return {413, fmt::format("Tracking aside, a batch's events may total {} KiB, and a match's {} MiB. "
                             "Nothing was stored: send fewer.",
                             max_batch_summary_bytes >> 10, max_match_summary_bytes >> 20)};
  }

  static publish_result taken(const match_metadata& match, std::uint64_t seq) {
    return {409, fmt::format("Another event has seq {}. Nothing was stored: go on from `expected`.", seq),
            match.stored_through() + 1};
  }

  /// Collects the lines that are new, or says why the batch is refused.
  std::optional<publish_result> collect(const match_metadata& match, const overlay::event_batch& batch,
                                        event_list& fresh, summary_list& summaries) const {
    const std::uint64_t first = match.stored_through() + 1;
    const millis now_ms = cluster_time_ms();
    for (const overlay::event& line : batch.events) {
      const std::uint64_t next = first + static_cast<std::uint64_t>(fresh.events_size());
      if (line.seq > next) {
        return publish_result{
            409,
            fmt::format("Event {} is missing before event {}. Nothing was stored: send the events "
                        "from `expected` on.",
                        next, line.seq),
            first};
      }
      if (line.seq == next && line.time_ms > now_ms + max_event_lead_ms) {
        return publish_result{
            422, fmt::format("Event {} is stamped {} ms ahead of the origins' clock, and the limit is "
                             "{}. Nothing was stored: use Unix milliseconds, and check both clocks.",
                             line.seq, line.time_ms - now_ms, max_event_lead_ms)};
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
        if (!line.summary.empty()) {
          event_summary& summary = *summaries.add_events();
          summary.set_seq(line.seq);
          summary.set_text(line.summary);
        }
      } else if (line.seq >= first &&
                 fresh.events(static_cast<int>(line.seq - first)).canonical() != line.canonical) {
        return taken(match, line.seq);
      }
    }
    return std::nullopt;
  }

  /// False if the batch has been refused. A numbered one needs no summaries, and goes on without.
  bool add_summaries(const match_metadata& match, const summary_list& summaries, event_head& head,
                     transaction& work) {
    const std::size_t bytes = summaries.ByteSizeLong();
    if (bytes == 0) {
      return true;
    }
    if (bytes <= max_batch_summary_bytes && head.summary_bytes() + bytes <= max_match_summary_bytes) {
      work.puts.emplace_back(key_of(record::event_summaries, match.id(), head.summarised_through()),
                             summaries.SerializeAsString());
      head.set_summarised_through(summaries.events().rbegin()->seq());
      head.set_summary_bytes(head.summary_bytes() + bytes);
      return true;
    }
    head.set_lacks_summaries(true);
    if (parsed_.named) {
      answer_if_fresh(too_many());
    }
    return !parsed_.named;
  }

  void note_sources(const overlay::event_batch& batch, event_head& head) const {
    std::map<std::string, std::uint32_t> subjects_by_source;
    for (const overlay::event& each : batch.events) {
      subjects_by_source[each.source] |= overlay::subjects_of(each);
    }
    for (const auto& [name, subjects] : subjects_by_source) {
      if (overlay::event_source* source = overlay::source_named(*head.mutable_sources(), name)) {
        source->set_first_heard_ms(source->batches() == 0 ? cluster_time_ms() : source->first_heard_ms());
        source->set_last_heard_ms(cluster_time_ms());
        source->set_batches(source->batches() + 1);
        source->set_subjects(source->subjects() | subjects);
      }
    }
  }

  void append(const match_metadata& match, const overlay::event_batch& batch, event_head head) {
    stored_batch added;
    summary_list summaries;
    if (const auto refusal = collect(match, batch, *added.mutable_list(), summaries)) {
      answer_if_fresh(*refusal);
      return;
    }
    added.set_count(static_cast<std::uint64_t>(added.list().events_size()));
    if (added.count() == 0) {
      answer_if_fresh(stored(batch, match.stored_through()));
      return;
    }
    const std::uint64_t sound_frame = std::max(head.last_sound_frame(), batch.last_sound_frame);
    const auto mistake = batch.glitches.upper_bound(
        std::max(match.stored_through(), sound_frame == 0 ? 0 : sound_frame + max_glitch_events));
    if (mistake != batch.glitches.end()) {
      answer_if_fresh({400, mistake->second});
      return;
    }
    const millis newest_ms =
        std::ranges::max(added.list().events() | std::views::transform(&stored_event::time_ms));
    if (!follows_namesake(match.video(), newest_ms - max_event_lead_ms)) {
      return;
    }
    if (match.event_bytes() > max_backlog_bytes) {
      answer(
          {503, "256 MiB of events are waiting for their video. Publish segments, then repeat this batch."});
      return;
    }
    transaction work;
    if (!add_summaries(match, summaries, head, work)) {
      return;
    }
    pack_if_it_pays(added);
    if (added.list().ByteSizeLong() > max_inline_bytes) {
      const blob list = blob::of(added.list().SerializeAsString());
      if (!secure(list)) {
        return;
      }
      added.set_list_hash(list.hash);
    }
    if (match.stored_through() > 0 && match.events().sources().empty()) {  // an older origin stored those
      head.set_lacks_summaries(true);
    }
    note_sources(batch, head);
    head.set_stored_through(match.stored_through() + added.count());
    head.set_last_sound_frame(sound_frame);
    const std::string head_key = key_of(record::event_head, match.id());
    work.conditions.push_back({head_key, match.events_at()});
    work.puts.emplace_back(key_of(record::batch, match.id(), match.stored_through() + 1),
                           added.SerializeAsString());
    work.puts.emplace_back(head_key, head.SerializeAsString());
    commit(match.id(), std::move(work), stored(batch, head.stored_through()), [this] {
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

submission list_events(const publish_queue& at, std::string name, std::uint64_t from,
                       const std::optional<std::string>& id) {
  return {std::make_shared<event_listing>(at.context(), std::move(name), from, id), lane::lookup};
}

}  // namespace touchline::origin
