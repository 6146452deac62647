// Reads what an encoder uploads under hls/, and the operator's correction of its delay. A file's content says
// what it is, whatever its name.
#pragma once

#include <optional>
#include <string>

#include "admin/routes.h"
#include "http/http_server.h"
#include "media/container.h"
#include "origin/ingest/routes/part_sink.h"

namespace touchline::origin {

/// Under a match's hls/ folder, or plainly meant to be.
bool is_encoder_request(const http::request& request, const admin::path_parts& path);

parsed_request read_encoder_request(const publish_queue& at, const http::request& request,
                                    const admin::path_parts& path);
/// For one whose head has come. Null unless it is a well-formed upload in parts. `respond` runs at most once.
std::shared_ptr<http::body_sink> stream_encoder_file(publish_queue& at, const http::request& request,
                                                     const admin::path_parts& path,
                                                     const request_source& source,
                                                     operation::callback respond);
parsed_request read_delay_request(const publish_queue& at, const http::request& request,
                                  const admin::path_parts& path);

/// Why players could not decode a segment in this container. Nothing for fMP4, and for unknown bytes.
std::optional<publish_result> refuse_container(media::container kind);

}  // namespace touchline::origin
