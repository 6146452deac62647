// PUT segments/{n} over HTTP, whole or in parts (part_sink.h).
#pragma once

#include <memory>

#include "http/http_server.h"
#include "origin/ingest/routes/encoder_routes.h"

namespace touchline::origin {

/// For a request whose body has all come.
parsed_request read_segment(const publish_queue& at, const http::request& request,
                            const admin::path_parts& path);

/// For one whose head has come. Null unless it is a well-formed upload in parts. `respond` runs at most once.
std::shared_ptr<http::body_sink> stream_segment(publish_queue& at, const http::request& request,
                                                const admin::path_parts& path, const request_source& source,
                                                operation::callback respond);

}  // namespace touchline::origin
