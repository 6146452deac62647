#include "sessions/totals/paged_query.h"

#include <algorithm>
#include <memory>

namespace touchline::sessions {
namespace {

constexpr std::size_t shards_per_page = 16;

struct pending_page {
  std::function<void(const std::optional<answer_page>&)> done;
  std::size_t shard_count = 0;
  std::vector<shard_answers> parts;
  std::size_t finished = 0;
  bool failed = false;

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

  void finish_part(bool answered) {
    failed |= !answered;
    if (++finished == parts.size()) {
      done(failed ? std::nullopt : std::optional(assemble()));
    }
  }
};

}  // namespace

void read_answers(quorum_client& quorum, std::size_t shard_count, wire::batch batch, std::uint64_t cursor,
                  std::function<void(const std::optional<answer_page>&)> done) {
  const auto first_shard = static_cast<shard_id>(cursor / bucket_count);
  const auto first_bucket = static_cast<std::uint32_t>(cursor % bucket_count);
  // A shard that has filled one page is likely to fill the next, so it is asked alone. So is one that this
  // node's map lacks, in vain.
  const bool alone = first_bucket > 0 || first_shard >= shard_count;
  const auto page = std::make_shared<pending_page>(std::move(done), shard_count);
  page->parts.resize(alone ? 1 : std::min(shards_per_page, shard_count - first_shard));
  batch.set_first_bucket(first_bucket);
  shard_id shard = first_shard;
  for (shard_answers& part : page->parts) {
    part.shard = shard++;
    const auto take = [page, &part](const wire::answer& answer) {
      part.end_bucket = std::min<std::size_t>(part.end_bucket, answer.end_bucket());
      part.answers.push_back(answer);
    };
    quorum.call(part.shard, batch,
                {.on_answer = take, .on_read = [page](bool answered) { page->finish_part(answered); }});
  }
}

}  // namespace touchline::sessions
