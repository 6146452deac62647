// One origin's share in keeping the cluster map: twice a second it reads the map from etcd, works out what
// should change, and tries to store that as the next epoch. The origins race, and a loser starts again.
#pragma once

#include <deque>

#include "cluster/map_view.h"
#include "origin/controller/map_edits.h"
#include "origin/etcd/etcd.h"
#include "util/scheduler.h"

namespace touchline::origin {

class cluster_controller {
 public:
  using reviser = std::function<bool(cluster::cluster_map& next)>;
  using edit = std::function<std::optional<map_refusal>(cluster::cluster_map&)>;
  using edit_done = std::function<void(const std::optional<map_refusal>&)>;

  /// The view must still hold the roster of the settings file.
  cluster_controller(util::scheduler& clock, etcd& store, cluster::map_view& view, silence_of silence_ms,
                     reviser revise);

  /// When `done` gets no refusal, the edit is in etcd and in the view.
  void submit(edit change, edit_done done);

 private:
  struct order {
    edit change;
    edit_done done;
    std::optional<map_refusal> refusal;
  };

  void step();
  /// Nothing if the map is right as it is.
  std::optional<std::string> propose();
  void conclude(const outcome& result, std::size_t orders_tried);
  void take_stored(const outcome& result);
  void finish(std::size_t count, const std::optional<map_refusal>& failure);
  millis watched_ms();

  util::scheduler& clock_;
  etcd& store_;
  cluster::map_view& view_;
  silence_of silence_ms_;
  reviser revise_;
  std::optional<cluster::cluster_map> roster_;  // until it has been merged into the stored map

  std::optional<revision> stored_at_;  // nothing until etcd has been read
  bool asking_ = false;
  std::deque<order> orders_;
  millis answered_ms_ = clock_.now_ms();
  millis watching_since_ms_ = clock_.now_ms();
  util::timer steps_{clock_};
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // etcd may outlive this
};

}  // namespace touchline::origin
