// One origin's share in keeping the cluster map: twice a second it reads the map from etcd, works out what
// should change, and tries to store that as the next epoch. The origins race, and a loser starts again.
// If etcd has gone back in time, the newer map that the edges hold is stored again. It would replace any
// change made before then, so an origin that has just started makes none until it has heard the edges.
//
// A page of revocations is in etcd no later than the first map that names it, and the map names every page
// that this origin holds.
#pragma once

#include <set>
#include <vector>

#include "cluster/map_view.h"
#include "origin/controller/map_edits.h"
#include "origin/etcd/etcd.h"
#include "util/scheduler.h"

namespace touchline::origin {

class cluster_controller {
 public:
  using reviser = std::function<bool(cluster::cluster_map& next)>;
  using edit = std::function<std::optional<map_refusal>(cluster::cluster_map&, std::uint64_t follows)>;

  /// An operator's change. It may have lain anywhere for any time, so it takes its place in the order of
  /// changes only after etcd has been read since it came, and only if it is still wanted then.
  struct request {
    edit change;
    std::optional<std::uint64_t> follows;  // an epoch, if the sender names one
    std::function<bool()> still_wanted;
    /// Without a refusal, the change is in etcd and in the view. 307 is as write_order.h says.
    std::function<void(const std::optional<map_refusal>&)> done;
  };

  /// The view must still hold the roster of the settings file. An origin that was upgraded alone
  /// must not take the store from the others, so it leaves an earlier protocol's map alone until it
  /// `hears_most_origins`.
  cluster_controller(util::scheduler& clock, etcd& store, cluster::map_view& view, silence_of silence_ms,
                     reviser revise, std::function<bool()> hears_most_origins);

  void submit(request wanted);
  /// Reads etcd. Without a refusal, the view then holds every change that was confirmed before this call.
  void confirm(std::function<void(const std::optional<map_refusal>&)> done);

 private:
  struct admitted {
    request wanted;
    std::uint64_t follows = 0;  // if the sender names no epoch, that of the read
    millis since_ms = 0;
    std::optional<map_refusal> refusal;
  };

  void step();
  [[nodiscard]] bool may_govern() const;
  [[nodiscard]] std::optional<cluster::page_id> unstored_page() const;
  /// Adds no write if the map is right as it is.
  void propose(transaction& work);
  [[nodiscard]] bool page_is_due() const;
  void conclude(const outcome& result, bool proposed, std::vector<request> arrived_before);
  void admit(request wanted);
  void refuse_overdue();
  void take_stored(const outcome& result);
  /// False if it cannot be used.
  bool adopt(const key_value& stored);
  void finish(const std::optional<map_refusal>& failure);
  millis watched_ms();

  util::scheduler& clock_;
  etcd& store_;
  cluster::map_view& view_;
  silence_of silence_ms_;
  reviser revise_;
  std::function<bool()> hears_most_origins_;
  std::optional<cluster::cluster_map> roster_;  // until it has been merged into the stored map

  std::optional<revision> stored_at_;  // nothing until etcd has been read
  std::uint64_t stored_epoch_ = 0;
  std::set<cluster::page_id> stored_pages_;
  bool in_flight_ = false;
  std::vector<request> arrived_;
  bool heard_edges_ = false;     // at any time since the start
  std::vector<admitted> early_;  // admitted before that
  std::vector<admitted> admitted_;
  millis answered_ms_ = clock_.now_ms();
  millis watching_since_ms_ = clock_.now_ms();
  util::timer steps_{clock_};
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // etcd may outlive this
};

}  // namespace touchline::origin
