#include "sessions/model/quorum.h"

namespace touchline::sessions {
namespace {

auto votes_among(const node_list& voters, const node_set& votes) {
  return std::ranges::count_if(votes, [&](node_id node) { return holds(voters, node); });
}

}  // namespace

node_set members_of(const cluster::shard_entry& entry) {
  node_set members(entry.replicas().begin(), entry.replicas().end());
  for (const node_id successor : entry.successors()) {
    include(members, successor);
  }
  return members;
}

bool is_member(const cluster::shard_entry& entry, node_id node) {
  return holds(entry.replicas(), node) || holds(entry.successors(), node);
}

bool is_voter(const cluster::shard_entry& entry, node_id node) {
  return !entry.founding() &&
         (holds(entry.replicas(), node) || (entry.joint() && holds(entry.successors(), node)));
}

const node_list& awaited_in(const cluster::shard_entry& entry) {
  return entry.founding() ? entry.replicas() : entry.successors();
}

bool is_majority(const node_list& voters, const node_set& votes) {
  return 2 * votes_among(voters, votes) > voters.size();
}

bool meets_every_majority(const node_list& voters, const node_set& votes) {
  return 2 * votes_among(voters, votes) >= voters.size();
}

bool is_write_quorum(const cluster::shard_entry& entry, const node_set& votes) {
  return in_each_voter_set(entry, [&](const node_list& voters) { return is_majority(voters, votes); });
}

bool is_read_quorum(const cluster::shard_entry& entry, const node_set& votes) {
  return in_each_voter_set(entry,
                           [&](const node_list& voters) { return meets_every_majority(voters, votes); });
}

}  // namespace touchline::sessions
