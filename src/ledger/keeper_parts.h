// What the parts of a keeper work with. All of it outlives them.
#pragma once

#include "ledger/caller.h"
#include "ledger/postbox.h"
#include "ledger/shelf.h"

namespace touchline::ledger {

struct keeper_parts {
  base::scheduler& clock;
  const cluster::map_view& view;
  postbox& box;
  caller& keepers;
  shelf& books;
};

}  // namespace touchline::ledger
