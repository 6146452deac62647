#include "origin/etcd/founding_guard.h"

#include <fmt/format.h>

#include <algorithm>

#include "origin/etcd/member_disk.h"

namespace touchline::origin {
namespace {

/// How long the other edges get to answer, once one has. A first start cannot wait for every one.
constexpr millis wait_for_edges_ms = 5000;

}  // namespace

founding_guard::founding_guard(const util::scheduler& clock, rpc::transport& peers,
                               const cluster::map_view& view, const cluster::peer_stores& named,
                               cluster::store_id own, std::filesystem::path folder,
                               std::vector<std::filesystem::path> members)
    : clock_(clock),
      peers_(peers),
      view_(view),
      named_(named),
      own_(own),
      folder_(std::move(folder)),
      members_(std::move(members)) {
  if (own_ != cluster::no_store) {
    forget_request();
  }
}

bool founding_guard::is_requested() const {
  std::error_code ignored;
  return std::filesystem::exists(request_file(folder_, recovery::empty), ignored) ||
         std::ranges::any_of(members_, was_emptied_on_request);
}

void founding_guard::forget_request() const {
  std::error_code ignored;
  std::filesystem::remove(request_file(folder_, recovery::empty), ignored);
}

std::string founding_guard::objection() {
  if (is_requested()) {
    return "";
  }
  bool all_empty = true;
  for (node_id id = 0; view_.knows(id); ++id) {
    if (view_.node(id).role() != cluster::edge) {
      continue;
    }
    if (const auto word = named_.find(id); word == named_.end() || word->second != cluster::no_store) {
      all_empty = false;
      peers_.send(id, rpc::channel::feed, "");  // it names its store as the connection opens
    } else if (!first_heard_ms_) {
      first_heard_ms_ = clock_.now_ms();
    }
  }
  if (own_ != cluster::no_store ||
      std::ranges::any_of(named_, [](const auto& word) { return word.second != cluster::no_store; })) {
    return fmt::format(
        "etcd is empty, but the cluster has run before. Bring back the origin machines' disks, or restore a "
        "backup. To begin afresh without any match, run 'touchline recover empty {}' on this host.",
        folder_.string());
  }
  return all_empty || (first_heard_ms_ && clock_.now_ms() - *first_heard_ms_ >= wait_for_edges_ms)
             ? ""
             : "etcd is empty, and only the edges can say whether the cluster has run before. Start them.";
}

}  // namespace touchline::origin
