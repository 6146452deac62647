#include "sessions/totals/interval_survey.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "sessions/storage/partition.h"

namespace touchline::sessions {
namespace {

constexpr std::size_t shards_at_once = 256;
constexpr std::uint32_t max_stretches = 1 << 16;

std::uint64_t total_in(const wire::answer& answer) {
  std::uint64_t total = 0;
  for (const auto* table : {&answer.stretches(), &answer.redirected()}) {
    for (const auto& [stretch, counts] : *table) {
      total = std::accumulate(counts.by_sponsor().begin(), counts.by_sponsor().end(), total);
    }
  }
  return total;
}

/// Counts cannot be united, and the fullest of a read quorum may lack what another has. So unless they all
/// hold the same, it takes one that has gathered everything since the date, as the shard's reporter has.
struct page_answers {
  millis since_ms = 0;
  std::uint32_t first_bucket = 0;
  wire::answer best;
  bool any = false;
  bool complete = false;  // `best` is
  bool all_alike = true;
  bool deliveries_unstored = false;
  std::uint32_t unstored_viewers = 0;

  void add(const wire::answer& answer) {
    const bool gathered = !answer.has_as_of_ms() || answer.as_of_ms() >= since_ms;
    deliveries_unstored |= answer.deliveries_unstored();
    unstored_viewers = std::max(unstored_viewers, answer.unstored_viewers());
    all_alike &= !any || answer.digest() == best.digest();
    if (!std::exchange(any, true) ||
        std::pair(gathered, total_in(answer)) > std::pair(complete, total_in(best))) {
      best = answer;
      complete = gathered;
    }
  }
};

/// A survey of impressions fills only `stretches`.
using survey_callback = std::function<void(std::optional<delivery_totals>)>;

struct survey : std::enable_shared_from_this<survey> {
  survey(quorum_client& client, std::size_t shards, wire::batch question, millis date_ms,
         survey_callback on_done)
      : quorum(client),
        shard_count(shards),
        query(std::move(question)),
        as_of_ms(date_ms),
        done(std::move(on_done)) {}

  void start() {
    while (next_shard < std::min(shard_count, shards_at_once)) {
      query_next();
    }
  }

  void query_next() { query_page(next_shard++, 0); }

  void query_page(shard_id shard, std::uint32_t first_bucket) {
    const auto heard = std::make_shared<page_answers>(page_answers{as_of_ms, first_bucket});
    query.set_first_bucket(first_bucket);
    quorum.call(
        shard, query,
        {.on_answer = [heard](const wire::answer& answer) { heard->add(answer); },
         .on_read = [self = shared_from_this(), shard, heard](bool read) { self->take(shard, read, *heard); },
         .has_read_enough = [heard] { return heard->complete || heard->all_alike; }});
  }

  void take(shard_id shard, bool read, const page_answers& heard) {
    if (!done) {
      return;
    }
    add(heard.best.stretches(), found.stretches);
    add(heard.best.redirected(), found.redirected_stretches);
    found.incomplete |= heard.deliveries_unstored;
    found.missing_viewer_s += heard.first_bucket == 0 ? heard.unstored_viewers * max_unstored_s : 0;
    if (const std::uint32_t next = heard.best.end_bucket();
        read && next > heard.first_bucket && next < bucket_count) {
      query_page(shard, next);
    } else if (!read || ++answered == shard_count) {
      found.by_sponsor = sum_of(found.stretches);
      found.redirected = sum_of(found.redirected_stretches);
      std::exchange(done, nullptr)(read ? std::optional(std::move(found)) : std::nullopt);
    } else if (next_shard < shard_count) {
      query_next();
    }
  }

  static void add(const google::protobuf::Map<std::uint32_t, wire::counts>& given, stretch_table& table) {
    for (const auto& [stretch, counts] : given) {
      if (stretch < max_stretches) {
        table.resize(std::max<std::size_t>(table.size(), stretch + 1));
        std::vector<std::uint64_t>& sums = table[stretch];
        sums.resize(std::max<std::size_t>(sums.size(), counts.by_sponsor_size()));
        std::ranges::transform(counts.by_sponsor(), sums, sums.begin(), std::plus{});
      }
    }
  }

  quorum_client& quorum;
  std::size_t shard_count;
  wire::batch query;
  millis as_of_ms;
  survey_callback done;
  shard_id next_shard = 0;
  std::size_t answered = 0;
  delivery_totals found;
};

}  // namespace

std::vector<std::uint64_t> sum_of(const stretch_table& counted) {
  std::vector<std::uint64_t> sums;
  for (const std::vector<std::uint64_t>& counts : counted) {
    sums.resize(std::max(sums.size(), counts.size()));
    std::ranges::transform(counts, sums, sums.begin(), std::plus{});
  }
  return sums;
}

void survey_stretches(quorum_client& quorum, std::size_t shard_count, match_id match, std::uint32_t bill,
                      millis as_of_ms, std::function<void(std::optional<stretch_table>)> done) {
  wire::batch batch;
  batch.set_match(match);
  batch.set_bill(bill);
  batch.set_query(wire::stretch_counts);
  std::make_shared<survey>(quorum, shard_count, std::move(batch), as_of_ms,
                           [done = std::move(done)](const std::optional<delivery_totals>& found) {
                             done(found ? std::optional(found->stretches) : std::nullopt);
                           })
      ->start();
}

void survey_deliveries(quorum_client& quorum, std::size_t shard_count, match_id match, bill_id bill,
                       millis as_of_ms, std::function<void(std::optional<delivery_totals>)> done) {
  wire::batch batch;
  batch.set_match(match);
  batch.set_query(wire::delivery_counts);
  batch.set_bill(bill.with_deliveries ? bill.number : 0);
  std::make_shared<survey>(quorum, shard_count, std::move(batch), as_of_ms, std::move(done))->start();
}

}  // namespace touchline::sessions
