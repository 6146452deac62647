// Reads the sessions of every shard, a page at a time. A cursor counts buckets through all the shards.
#pragma once

#include "sessions/client/quorum_client.h"
#include "sessions/storage/partition.h"

namespace touchline::sessions {

/// What a read quorum of one shard has sent.
struct shard_answers {
  shard_id shard = 0;
  std::size_t end_bucket = bucket_count;  // every answer reached this far
  std::vector<wire::answer> answers;

  /// Otherwise the session belongs to a later page.
  [[nodiscard]] bool covers(const session_key& key) const { return bucket_of(key) < end_bucket; }
};

struct answer_page {
  std::vector<shard_answers> parts;
  std::optional<std::uint64_t> next;
};

/// Nothing means that a shard did not answer.
void read_answers(quorum_client& quorum, std::size_t shard_count, wire::batch batch, std::uint64_t cursor,
                  std::function<void(const std::optional<answer_page>&)> done);

/// The same, where `add` merges one shard's answers into the page.
template <class Page>
void read_page(quorum_client& quorum, std::size_t shard_count, wire::batch batch, std::uint64_t cursor,
               void (*add)(const shard_answers&, Page&), std::function<void(std::optional<Page>)> done) {
  read_answers(quorum, shard_count, std::move(batch), cursor,
               [add, done = std::move(done)](const std::optional<answer_page>& answered) {
                 std::optional<Page> page;
                 if (answered) {
                   page.emplace().next = answered->next;
                   for (const shard_answers& part : answered->parts) {
                     add(part, *page);
                   }
                 }
                 done(std::move(page));
               });
}

}  // namespace touchline::sessions
