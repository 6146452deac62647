// How an origin raises the map's floor of features (cluster/features.h) from what the nodes report.
//
// The floor does not wait for a dead edge. If one comes back with an older release, the mesh refuses it. So
// that a partition cannot shut most of a cluster out, the floor stands still while over half of the edges are
// dead. An origin writes to etcd without the mesh, so one that has never been heard counts as being of 0.6.0.
#pragma once

#include <functional>
#include <optional>

#include "cluster/features.h"
#include "util/types.h"

namespace touchline::admin {

struct feature_report {
  std::optional<cluster::feature_set> features;  // as last reported to this origin
  millis silence_ms = 0;
};

using feature_reports = std::function<feature_report(node_id)>;

/// True if it changed the map.
bool raise_floor(cluster::cluster_map& next, const feature_reports& reports);

/// Refuses unless the floor has the feature, and no node that is present reports that it lacks it.
cluster::feature_refusal check_feature(const cluster::cluster_map& map, const feature_reports& reports,
                                       cluster::feature wanted);

}  // namespace touchline::admin
