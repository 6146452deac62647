// The sessions that edges are holding to one screen, for the status. Only those that draw most are named.
#pragma once

#include <vector>

#include "admin/status.pb.h"
#include "util/json.h"

namespace touchline::admin {

/// Each session once, with the most copies first.
std::vector<shared_session> most_shared(std::vector<shared_session> sessions);
util::json to_json(const std::vector<shared_session>& sessions);

}  // namespace touchline::admin
