// PUT segments/{n} over HTTP. With the header Touchline-Parts its body is read as it arrives, and each part
// is sealed as soon as it is whole. Without it the segment is one piece, however its body is framed.
#pragma once

#include <memory>

#include "http/http_server.h"
#include "origin/ingest/encoder_routes.h"

namespace touchline::origin {

/// For a request whose body has all come.
parsed_request read_segment(const publish_queue& at, const http::request& request,
                            const admin::path_parts& path);

/// For one whose head has come. Null unless it is a well-formed upload in parts. `respond` runs at most once.
std::shared_ptr<http::body_sink> stream_segment(publish_queue& at, const http::request& request,
                                                const admin::path_parts& path, operation::callback respond);

}  // namespace touchline::origin
