#include "origin/etcd/store_locator.h"

#include <absl/strings/numbers.h>

#include <utility>

#include "origin/etcd/enrolment_turn.h"
#include "origin/etcd/store_fence.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

constexpr const char* unnamed_owner_key = "owner";
constexpr revision never_written = 1;

}  // namespace

std::string store_id_key(const cluster::data_owner& owner) {
  return owner.cluster_id + "/store";
}

std::string store_prefix(const cluster::data_owner& owner) {
  return owner.store == cluster::unnamed_store ? "" : owner.cluster_id + "/";
}

store_locator::store_locator(util::scheduler& clock, etcd& root, cluster::data_owner owner,
                             founding_guard* guard, cluster::store_change on_change)
    : root_(root),
      owner_(std::move(owner)),
      guard_(guard),
      on_change_(std::move(on_change)),
      retry_(clock, root.retries()) {}

void store_locator::locate() {
  if (!std::exchange(looking_, true)) {
    run({});
  }
}

void store_locator::run(transaction work) {
  work.reads = {{.first = store_id_key(owner_)},
                {.first = unnamed_owner_key},
                {.first = map_key},
                {.first = enrolment_turn::key}};
  root_.run(work, [this](const outcome& result) { on_answer(result); });
}

void store_locator::found_store() {
  const std::string before = std::exchange(problem_, guard_ != nullptr ? guard_->objection() : "");
  if (problem_.empty()) {
    log::info("etcd holds no store of this cluster, so one is founded");
    const std::string key = store_id_key(owner_);
    const cluster::data_owner founded{owner_.cluster_id, cluster::random_store_id()};
    transaction work{.conditions = {{.key = key}}, .puts = {{key, cluster::store_text(founded.store)}}};
    if (guard_ != nullptr && !guard_->is_requested()) {
      work.puts.emplace_back(store_prefix(founded) + first_store_key, "");
    }
    run(std::move(work));
    return;
  }
  if (problem_ != before) {
    log::warn("this origin founds no store yet", {{"cause", problem_}});
  }
  retry_.retry([this] { run({}); });
}

void store_locator::on_answer(const outcome& result) {
  if (!result.answered()) {
    retry_.retry([this] { run({}); });
    return;
  }
  const std::string key = store_id_key(owner_);
  const std::vector<key_value>& stored = result.reads.at(0);
  const bool unclaimed_store = result.reads.at(1).empty() && !result.reads.at(2).empty();
  const std::string named = stored.empty() ? "" : stored.front().value;
  if (cluster::store_id found = 0; absl::SimpleHexAtoi(named.substr(0, named.find(' ')), &found)) {
    looking_ = false;
    retry_.reset();
    problem_.clear();
    if (guard_ != nullptr) {
      guard_->forget_request();
    }
    if (found != owner_.store) {
      on_change_(found);
    } else if (!store_guard(owner_).admits(named)) {
      problem_ = "The cluster has been upgraded to a later release. Upgrade this origin.";
    }
  } else if (stored.empty() && unclaimed_store && owner_.predates_store_ids()) {
    run({.conditions = {{.key = key}, {.key = unnamed_owner_key}},
         .puts = {{key, cluster::store_text(cluster::unnamed_store)},
                  {unnamed_owner_key, owner_.cluster_id}}});
  } else if (stored.empty() &&
             (owner_.store == cluster::no_store ||
              (guard_ != nullptr &&
               result.at == never_written + enrolment_turn::in(result.reads.at(3)).number))) {
    found_store();
  } else {
    problem_ =
        "etcd does not hold this cluster's store. Check [etcd] in the settings, or restore etcd. To found "
        "a new store instead, start an origin with an empty data folder.";
    log::error("this origin does not use etcd", {{"cause", problem_}});
    retry_.retry([this] { run({}); });
  }
}

}  // namespace touchline::origin
