// Asks a cluster's own etcd members which of them leads.
#pragma once

#include <optional>

#include "ctl/cluster_file.h"

namespace touchline::faults {

/// The leader's place among the members. It blocks for a moment for each one that does not answer.
std::optional<std::size_t> ask_for_etcd_leader(const ctl::cluster_file& file);

}  // namespace touchline::faults
