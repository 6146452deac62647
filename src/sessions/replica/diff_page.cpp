#include "sessions/replica/diff_page.h"

#include <algorithm>
#include <vector>

#include "util/bytes.h"

namespace touchline::sessions {
namespace {

/// Without reading ahead, a copy would take a round trip for each match, however small.
constexpr std::size_t partitions_read_together = 32;
constexpr std::ptrdiff_t min_unlisted = 4;

/// These are added up. An empty partition is the same as none.
std::uint64_t share_of_digest(match_id match, const wire::summary& summary) {
  return summary.digest() == 0 ? 0 : util::stable_hash(summary.digest(), match);
}

/// Takes out the partitions that a brief comparison does not list. False unless they are the same as its
/// sender's.
bool drop_unlisted(summaries& mine, const wire::comparison& brief) {
  std::uint64_t digest = 0;
  std::erase_if(mine, [&](const auto& each) {
    const bool unlisted = !brief.partitions().contains(each.first);
    digest += unlisted ? share_of_digest(each.first, each.second) : 0;
    return unlisted;
  });
  return digest == brief.unlisted_digest();
}

/// False if the page is full.
bool add_partition(wire::page& page, std::size_t& page_bytes, match_id match, const partition& mine,
                   const wire::comparison& theirs) {
  const auto listed = theirs.partitions().find(match);
  const auto their_digests =
      listed == theirs.partitions().end() ? bucket_digests{} : digests_in(listed->second.buckets());
  wire::difference& difference = *page.add_differences();
  difference.set_match(match);
  difference.mutable_buckets()->Add(mine.digests().begin(), mine.digests().end());
  for (std::size_t bucket = 0; bucket < bucket_count; ++bucket) {
    if (position_of(match, bucket) < theirs.position() || mine.digests()[bucket] == their_digests[bucket]) {
      continue;
    }
    if (page_bytes + difference.records().size() >= theirs.budget_bytes()) {
      page.set_next_position(position_of(match, bucket));
      return false;
    }
    mine.pack_bucket(bucket, *difference.mutable_records());
  }
  page_bytes += difference.records().size() + sizeof(bucket_digests);
  return true;
}

wire::page page_of(partition_store& partitions, shard_id shard, summaries mine,
                   const wire::comparison& theirs) {
  for (const auto& [match, summary] : theirs.partitions()) {
    mine.try_emplace(match);
  }
  std::vector<match_id> differing;
  for (const auto& [match, summary] : mine) {
    const auto listed = theirs.partitions().find(match);
    const bool same = listed != theirs.partitions().end() && listed->second.digest() == summary.digest();
    if (!same && position_of(match, bucket_count) > theirs.position()) {
      differing.push_back(match);
    }
  }
  wire::page page;
  page.set_position(theirs.position());
  std::size_t page_bytes = 0;
  for (std::size_t index = 0; index < differing.size(); ++index) {
    const match_id match = differing[index];
    const partition* contents = partitions.open({shard, match});
    if (!contents) {
      page.set_next_position(std::max(theirs.position(), position_of(match, 0)));
      for (std::size_t ahead = index + 1;
           ahead < std::min(differing.size(), index + partitions_read_together); ++ahead) {
        partitions.open({shard, differing[ahead]});
      }
      break;
    }
    if (!add_partition(page, page_bytes, match, *contents, theirs)) {
      break;
    }
  }
  return page;
}

}  // namespace

void make_brief(wire::comparison& whole) {
  auto& listed = *whole.mutable_partitions();
  if (std::count_if(listed.begin(), listed.end(), [](const auto& each) { return each.second.quiet(); }) <
      min_unlisted) {
    return;
  }
  std::uint64_t digest = 0;
  for (auto each = listed.begin(); each != listed.end();) {
    digest += each->second.quiet() ? share_of_digest(each->first, each->second) : 0;
    each = each->second.quiet() ? listed.erase(each) : std::next(each);
  }
  whole.set_unlisted_digest(digest);
  whole.set_position(brief_position);
}

wire::page differences(partition_store& partitions, shard_id shard, const wire::comparison& theirs) {
  summaries mine = partitions.describe(shard);
  if (theirs.position() != brief_position) {
    return page_of(partitions, shard, std::move(mine), theirs);
  }
  if (!drop_unlisted(mine, theirs)) {
    wire::page wants_list;
    wants_list.set_position(brief_position);
    return wants_list;
  }
  wire::comparison from_start = theirs;
  from_start.set_position(0);
  return page_of(partitions, shard, std::move(mine), from_start);
}

}  // namespace touchline::sessions
