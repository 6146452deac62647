// The parts of a running edge that its routes work with. All of them outlive the routes.
#pragma once

#include "base/scheduler.h"
#include "cluster/map_view.h"
#include "edge/addresses.h"
#include "edge/credentials.h"
#include "edge/seats.h"
#include "feed/follower.h"
#include "ledger/sessions.h"
#include "placement/director.h"

namespace touchline::edge {

struct services {
  base::scheduler& clock;
  const cluster::map_view& view;
  feed::follower& feed;
  ledger::sessions& sessions;
  const ledger::accounts& accounts;
  placement::director& director;
  const credentials& signer;
  const addresses& where;
  seats& seated;
};

/// A request under a session's URL whose token has been checked.
struct session_request {
  const net::request& http;
  net::exchange reply;
  const ticket& session;
  const feed::match& match;
};

/// In one query, or one header of confirmations.
constexpr std::size_t max_receipts = 256;

inline void refuse_not_current(const net::exchange& reply) {
  reply.problem(503, "This machine has lost the feed or is catching up. Ask the next URL.",
                "Retry-After: 1\r\n");
}

}  // namespace touchline::edge
