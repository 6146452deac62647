#include "origin/etcd/vote_keeper.h"

#include <algorithm>

#include "util/log.h"

namespace touchline::origin {
namespace {

using address = cluster::etcd_member_address;

constexpr millis vote_retry_ms = 1000;
/// A recovery changes the votes with no change of the map.
constexpr millis recheck_ms = 5000;

bool has(const member_list& members, const listed_member& one) {
  return std::ranges::count(members, one.peer_url, &address::peer_url) > 0;
}

bool are_same(const member_list& some, const member_list& others) {
  return std::ranges::equal(some, others, {}, &address::peer_url, &address::peer_url);
}

std::optional<std::vector<listed_member>> members_named_in(const http::client_response& response) {
  const util::json answer = util::parse_json(response.body).value_or(nullptr);
  return response.status == 200 && answer.contains("members")
             ? std::optional(read_members(answer.at("members")))
             : std::nullopt;
}

}  // namespace

vote_changes next_changes(const wanted_members& wanted, const std::vector<listed_member>& listed) {
  const bool all_vote = std::ranges::count_if(listed, [&](const listed_member& member) {
                          return has(wanted.voters, member) && !member.learner && !member.name.empty();
                        }) == std::ssize(wanted.voters);
  vote_changes changes;
  bool has_learner = !wanted.learner;
  for (const listed_member& member : listed) {
    const bool is_standbys = wanted.learner && wanted.learner->peer_url == member.peer_url;
    has_learner |= is_standbys;
    if (member.learner && has(wanted.voters, member)) {
      changes.promoted = member;
    }
    // etcd cannot make a voter a learner. Its removal ends it, and it joins as one when it is started again.
    if (has(wanted.removed, member) || (is_standbys && !member.learner && all_vote && !changes.removed)) {
      changes.removed = member;
    }
  }
  changes.settled = all_vote && has_learner && !changes.removed;
  return changes;
}

vote_keeper::vote_keeper(io::loop& loop, http::http_client_options client, std::function<void()> on_gone)
    : on_gone_(std::move(on_gone)), http_(loop, std::move(client)), next_try_(loop) {}

void vote_keeper::follow(wanted_members wanted) {
  std::erase_if(wanted.removed, [this](const address& member) { return gone_.contains(member.name); });
  if (!are_same(wanted.voters, wanted_.voters) || !are_same(wanted.all(), wanted_.all()) ||
      !are_same(wanted.removed, wanted_.removed)) {
    next_try_.once(0, [this] { list(); });
  }
  wanted_ = std::move(wanted);
}

void vote_keeper::list() {
  next_try_.once(vote_retry_ms, [this] { list(); });
  const std::string url = wanted_.voters.at(turn_++ % wanted_.voters.size()).client_url;
  http_.send(url, {.verb = "POST", .target = "/v3/cluster/member/list", .body = "{}"},
             [this, url](const http::client_response& response) {
               if (const auto listed = members_named_in(response)) {
                 on_list(url, *listed);
               }
             });
}

void vote_keeper::on_list(const std::string& url, const std::vector<listed_member>& listed) {
  const auto is_gone = [&](const address& member) {
    return std::ranges::count(listed, member.peer_url, &listed_member::peer_url) == 0 &&
           gone_.insert(member.name).second;
  };
  if (std::erase_if(wanted_.removed, is_gone) > 0) {
    on_gone_();
  }
  const vote_changes changes = next_changes(wanted_, listed);
  if (changes.settled) {
    next_try_.once(recheck_ms, [this] { list(); });
  }
  const auto remove = [this, url, removed = changes.removed] {
    if (removed) {
      change(url, "remove", *removed);
    }
  };
  if (!changes.promoted) {
    remove();
    return;
  }
  // A vote that is given to a member which is down could cost etcd its quorum, and so could taking one from a
  // member that works. But a member that waits to join again, and says so with a 503, needs the old one gone.
  ask_status(wanted_.voters, *changes.promoted,
             [this, url, changes, remove](const http::client_response& heir) {
               if (follows_a_leader(heir.body)) {
                 change(url, "promote", *changes.promoted);
               } else if (heir.status == 503) {
                 remove();
               } else if (changes.removed) {
                 ask_status(wanted_.removed, *changes.removed, [remove](const http::client_response& old) {
                   if (!follows_a_leader(old.body)) {
                     remove();
                   }
                 });
               }
             });
}

void vote_keeper::ask_status(const member_list& among, const listed_member& member,
                             const std::function<void(const http::client_response&)>& done) {
  if (const auto found = std::ranges::find(among, member.peer_url, &address::peer_url);
      found != among.end()) {
    http_.send(found->client_url, status_request(), done);
  }
}

void vote_keeper::change(const std::string& url, std::string_view verb, const listed_member& member) {
  log::info("etcd is asked to change its members", {{"call", verb}, {"member", member.peer_url}});
  http_.send(url,
             {.verb = "POST",
              .target = fmt::format("/v3/cluster/member/{}", verb),
              .body = util::dump({{"ID", member.id}})},
             [this, url](const http::client_response& response) {
               // One region may have half of the votes until the next change, so that follows at once.
               if (const auto left = members_named_in(response)) {
                 on_list(url, *left);
               }
             });
}

}  // namespace touchline::origin
