#include "sessions/totals/session_export.h"

#include <algorithm>
#include <map>
#include <memory>

#include "sessions/model/record_codec.h"
#include "sessions/storage/partition.h"

namespace touchline::sessions {
namespace {

constexpr std::size_t shards_per_page = 16;

/// The union of what one shard's replicas have sent.
struct shard_part {
  shard_id shard = 0;
  std::size_t end_bucket = bucket_count;  // every answer reached this far
  std::map<session_id, run_list> runs;

  void add(const wire::answer& answer) {
    end_bucket = std::min<std::size_t>(end_bucket, answer.end_bucket());
    for (record_reader reader(answer.records()); reader.next();) {
      run_list& held = runs[{shard, reader.key().high, reader.key().low}];
      held = united(held, reader.value().runs);
    }
  }
};

struct pending_page {
  std::function<void(std::optional<session_page>)> done;
  std::size_t shard_count = 0;
  std::vector<shard_part> parts;
  std::size_t finished = 0;
  bool failed = false;

  /// Ends at the first shard that has more to send.
  [[nodiscard]] session_page assemble() const {
    session_page page;
    std::uint64_t next = 0;
    for (const shard_part& part : parts) {
      for (const auto& [session, runs] : part.runs) {
        if (bucket_of(session_key::of(session)) < part.end_bucket) {
          page.sessions.push_back({session, runs_by_sponsor(runs)});
        }
      }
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

void read_export_page(quorum_client& quorum, std::size_t shard_count, wire::batch batch, std::uint64_t cursor,
                      std::function<void(std::optional<session_page>)> done) {
  const auto first_shard = static_cast<shard_id>(cursor / bucket_count);
  const auto first_bucket = static_cast<std::uint32_t>(cursor % bucket_count);
  // A shard that has filled one page is likely to fill the next, so it is asked alone. So is one that this
  // node's map lacks, in vain.
  const bool alone = first_bucket > 0 || first_shard >= shard_count;
  const auto page = std::make_shared<pending_page>(std::move(done), shard_count);
  page->parts.resize(alone ? 1 : std::min(shards_per_page, shard_count - first_shard));
  batch.set_query(wire::all_runs);
  batch.set_first_bucket(first_bucket);
  shard_id shard = first_shard;
  for (shard_part& part : page->parts) {
    part.shard = shard++;
    quorum.call(part.shard, batch,
                {.on_answer = [page, &part](const wire::answer& answer) { part.add(answer); },
                 .on_read = [page](bool answered) { page->finish_part(answered); }});
  }
}

}  // namespace touchline::sessions
