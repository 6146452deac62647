#include "origin/etcd/etcd_store.h"

#include <fmt/format.h>

#include <algorithm>

#include "io/socket.h"
#include "origin/etcd/checksum.h"
#include "util/assert.h"
#include "util/bytes.h"

namespace touchline::origin {
namespace {

std::vector<std::filesystem::path> member_folders(const cluster::node_settings& settings) {
  std::vector<std::filesystem::path> folders;
  folders.reserve(settings.etcd_members.size());
  for (const cluster::etcd_member_address& member : settings.etcd_members) {
    folders.push_back(settings.data_dir.parent_path() / member.name);
  }
  return folders;
}

transaction as_stored(const std::string& prefix, transaction work) {
  for (unchanged& condition : work.conditions) {
    condition.key.insert(0, prefix);
  }
  for (auto& [key, value] : work.puts) {
    key.insert(0, prefix);
    value = with_checksum(std::move(value), key);
  }
  for (std::vector<key_range>* ranges : {&work.erases, &work.reads, &work.reads_on_conflict}) {
    for (key_range& range : *ranges) {
      range.first.insert(0, prefix);
      range.end.insert(0, range.end.empty() ? "" : prefix);
    }
  }
  for (transaction& member : work.group) {
    member = as_stored(prefix, std::move(member));
  }
  return work;
}

std::string new_start_key() {
  return fmt::format("{}{:016x}", starts_folder, util::random_u64());
}

void remove_prefix(outcome& result, std::size_t bytes) {
  for (std::vector<key_value>& range : result.reads) {
    std::ranges::for_each(range, [bytes](key_value& entry) { entry.key.erase(0, bytes); });
  }
  std::ranges::for_each(result.group, [bytes](outcome& member) { remove_prefix(member, bytes); });
}

}  // namespace

/// The cluster's own etcd is on the network of its nodes. One that the operator names may be on any.
http::http_client_options etcd_client_options(const cluster::node_settings& settings) {
  const std::string host = io::split_endpoint(settings.peer_listen).host;
  return {.tls = http::make_tls_client(settings.etcd.ca_file, settings.etcd.certificate_file,
                                       settings.etcd.key_file),
          .source_address = settings.etcd_members.empty() || host == "0.0.0.0" || host == "::" ? "" : host};
}

etcd_store::etcd_store(const cluster::node_context& node, const cluster::peer_stores& named,
                       cluster::store_change on_change)
    : view_(node.view),
      folder_(node.settings.data_dir),
      store_id_(store_guard(node.settings.owner)),
      prefix_(store_prefix(node.settings.owner)),
      start_key_(new_start_key()),
      clock_(node.loop),
      root_(node.loop, node.settings.etcd, etcd_client_options(node.settings)),
      loader_(node.loop, root_, node.settings.owner, node.settings.data_dir / keys_to_load),
      guard_(node.loop, node.peers, node.view, named, node.settings.owner.store, node.settings.data_dir,
             member_folders(node.settings)),
      locator_(node.loop, root_, node.settings.owner, node.settings.etcd_members.empty() ? nullptr : &guard_,
               std::move(on_change)),
      fence_(node.loop, root_, node.settings.owner),
      space_(node.loop, node.settings, etcd_client_options(node.settings)),
      members_(node.loop, node.settings, etcd_client_options(node.settings),
               [this] { root_.own_member_answers(); }),
      leader_(node.loop, node.settings, node.view, etcd_client_options(node.settings)),
      votes_(node.loop, etcd_client_options(node.settings), [this] { follow_map(); }) {
  follow_map();
  node.view.watch([this] { follow_map(); });
}

void etcd_store::follow_map() {
  const cluster::cluster_map& map = view_.map();
  root_.set_timings(cluster::origin_timings(map));
  if (map.epoch() != 0) {
    fence_.follow(map);
  }
  const std::optional<wanted_members> wanted = members_in(map, view_.node(view_.self()).name());
  if (map.epoch() == 0 || !wanted) {
    return;
  }
  save_origins(folder_, map);
  std::vector<std::string> urls;
  std::ranges::transform(wanted->voters, std::back_inserter(urls), &cluster::etcd_member_address::client_url);
  root_.set_endpoints(urls);
  space_.set_endpoints(urls);
  space_.set_standby(wanted->learner ? wanted->learner->peer_url : "");
  leader_.set_endpoints(urls);
  votes_.follow(*wanted);
  member_list watched = wanted->all();
  std::ranges::copy(votes_.leaving(), std::back_inserter(watched));
  members_.set_members(watched, wanted->learner ? wanted->learner->client_url : "");
}

void etcd_store::run(const transaction& work, callback done) {
  work.writes() ? run_after_start(work, std::move(done)) : send(work, std::move(done));
}

void etcd_store::run_after_start(const transaction& work, callback done) {
  start_again_after_silence();
  if (start_written_) {
    send(work, std::move(done));
    return;
  }
  send({.conditions = {{.key = start_key_}}, .puts = {{start_key_, ""}}},
       [this, work, key = start_key_, done = std::move(done)](outcome result) {
         start_written_ |= result.answered() && key == start_key_;
         result.answered() ? send(work, done) : done(std::move(result));
       });
}

/// etcd may have gone back meanwhile, and an origin that had missed the lost writes cannot tell.
void etcd_store::start_again_after_silence() {
  if (start_written_ &&
      clock_.now_ms() - answered_ms_ > cluster::origin_timings(view_.map()).etcd_timeout_ms) {
    start_key_ = new_start_key();
    start_written_ = false;
  }
}

void etcd_store::send(const transaction& work, callback done) {
  // If the newest revision only erases, a crash while etcd compacts it can make the revision fall
  // (https://github.com/etcd-io/etcd/issues/17780).
  TOUCHLINE_ASSERT(work.erases.empty() || !work.puts.empty());
  if (view_.leaving()) {
    clock_.after(0, [done = std::move(done)] { done({.error = "this origin has been removed"}); });
    return;
  }
  transaction guarded = as_stored(prefix_, work);
  guarded.guard = store_id_;
  guarded.reads_on_conflict.push_back({.first = store_id_.key});
  root_.run(guarded, [this, sent_ms = clock_.now_ms(), done = std::move(done)](outcome result) {
    leader_.note_answer(clock_.now_ms() - sent_ms, result.term);
    if (result.answered()) {
      start_again_after_silence();
      answered_ms_ = clock_.now_ms();
    }
    if (result.answered() && !result.held) {
      const std::vector<key_value> found = std::move(result.reads.back());
      result.reads.pop_back();
      if (found.empty() || !store_id_.admits(found.front().value)) {
        if (!loader_.loading()) {
          locator_.locate();
        }
        result = {.error = "etcd does not hold this origin's store"};
      }
    }
    remove_prefix(result, prefix_.size());
    done(std::move(result));
  });
}

std::string etcd_store::problem() const {
  if (view_.leaving()) {
    return std::string(removed_problem);
  }
  if (loader_.loading()) {
    return loader_.problem();
  }
  return locator_.problem().empty() ? space_.problem() : locator_.problem();
}

}  // namespace touchline::origin
