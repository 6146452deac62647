// Who is restarting the cluster: one value in etcd, changed by compare-and-set. The commands decide when it
// has lapsed (ctl/restart_lease.h), so no clock here matters, and a request that comes late changes nothing.
#pragma once

#include "cluster/config/secrets.h"
#include "http/http_server.h"
#include "origin/etcd/etcd.h"

namespace touchline::origin {

/// Answers GET /v1/restart, and PUT /v1/restart?after=VERSION with the holder as its body. False for any
/// other request.
bool handle_restart_lease(const cluster::keys& secrets, etcd& store, const http::request& request,
                          const http::response_handle& reply);

}  // namespace touchline::origin
