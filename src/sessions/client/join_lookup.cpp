#include "sessions/client/join_lookup.h"

#include <memory>

#include "sessions/client/member_record.h"

namespace touchline::sessions {
namespace {

struct pending_search {
  lookup_callback done;
  std::uint64_t shards_left = 1;
  bool found = false;
  bool all_answered = true;

  void finish_shard(bool answered) {
    all_answered &= answered;
    if (--shards_left == 0) {
      done(found || all_answered ? std::optional(found) : std::nullopt);
    }
  }
};

}  // namespace

void look_up_session(quorum_client& quorum, match_id match, member_layout layout, session_id session,
                     lookup_callback done) {
  const std::uint64_t shards = layout.size();
  const auto search = std::make_shared<pending_search>(std::move(done), shards);
  wire::batch batch = batch_of(match, session);
  batch.set_query(wire::membership);
  const auto take = [search, session](const wire::answer& answer) {
    search->found |= answer.has_listed_shard() && answer.listed_shard() == session.shard;
  };
  for (std::uint64_t index = 0; index < shards; ++index) {
    quorum.call(layout.shard_at(index), batch,
                {.on_answer = take, .on_read = std::bind_front(&pending_search::finish_shard, search)});
  }
}

void look_up_member(quorum_client& quorum, match_id match, member_layout layout, member_id member,
                    lookup_callback done) {
  const auto search = std::make_shared<pending_search>(std::move(done));
  const session_id address = address_of(member, layout);
  const auto take = [search, address](const wire::answer& answer) {
    member_sessions seen;
    merge_answer(seen, address, answer);
    search->found |= !seen.open.empty();
  };
  quorum.call(address.shard, member_batch(match, address, {}),
              {.on_answer = take, .on_read = std::bind_front(&pending_search::finish_shard, search)});
}

}  // namespace touchline::sessions
