// A host that joins by token chooses its own names, and gets a certificate for them that every client trusts.
#pragma once

#include "cluster/config/settings_file.h"

namespace touchline::ctl {

/// Throws std::invalid_argument if the settings' last node could then pass for anything else that they name.
void require_own_names(const cluster::settings_file& file);

}  // namespace touchline::ctl
