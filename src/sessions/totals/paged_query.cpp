#include "sessions/totals/paged_query.h"

#include <algorithm>
#include <deque>
#include <memory>

namespace touchline::sessions {
namespace {

constexpr std::size_t shards_per_page = 16;

/// A shard that fills a page by itself would waste the others' answers, so the first is asked alone.
struct pending_page : std::enable_shared_from_this<pending_page> {
  pending_page(quorum_client& client, std::size_t shards, wire::batch asked,
               std::function<void(const std::optional<answer_page>&)> on_done)
      : quorum(client), shard_count(shards), batch(std::move(asked)), done(std::move(on_done)) {}

  void ask(shard_id shard) {
    shard_answers& part = parts.emplace_back(shard);
    const auto take = [self = shared_from_this(), &part](const wire::answer& answer) {
      part.end_bucket = std::min<std::size_t>(part.end_bucket, answer.end_bucket());
      part.answers.push_back(answer);
      self->failed |= answer.end_bucket() <= self->batch.first_bucket();  // or the cursor would never end
    };
    quorum.call(
        shard, batch,
        {.on_answer = take, .on_read = std::bind_front(&pending_page::finish_part, shared_from_this())});
  }

  void finish_part(bool answered) {
    failed |= !answered;
    if (++finished == 1 && answered && batch.first_bucket() == 0 &&
        parts.front().end_bucket == bucket_count) {
      while (parts.size() < shards_per_page && parts.back().shard + 1 < shard_count) {
        ask(parts.back().shard + 1);
      }
    }
    if (finished == parts.size()) {
      done(failed ? std::nullopt : std::optional(assemble()));
    }
  }

  /// Ends at the first shard that has more to send.
  answer_page assemble() {
    answer_page page;
    std::uint64_t next = 0;
    for (shard_answers& part : parts) {
      page.parts.push_back({part.shard, part.end_bucket, std::exchange(part.answers, {})});
      next = std::uint64_t{part.shard} * bucket_count + part.end_bucket;
      if (part.end_bucket < bucket_count) {
        break;
      }
    }
    page.next = next < shard_count * bucket_count ? std::optional(next) : std::nullopt;
    return page;
  }

  quorum_client& quorum;
  std::size_t shard_count;
  wire::batch batch;
  std::function<void(const std::optional<answer_page>&)> done;
  std::deque<shard_answers> parts;
  std::size_t finished = 0;
  bool failed = false;
};

}  // namespace

void read_answers(quorum_client& quorum, std::size_t shard_count, wire::batch batch, std::uint64_t cursor,
                  std::function<void(const std::optional<answer_page>&)> done) {
  batch.set_first_bucket(static_cast<std::uint32_t>(cursor % bucket_count));
  std::make_shared<pending_page>(quorum, shard_count, std::move(batch), std::move(done))
      ->ask(static_cast<shard_id>(cursor / bucket_count));
}

}  // namespace touchline::sessions
