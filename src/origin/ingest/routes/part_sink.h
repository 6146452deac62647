// Reads the body of an upload with the header Touchline-Parts as it arrives, and has each part sealed as soon
// as it is whole. Without that header a segment is one piece, however its body is framed.
#pragma once

#include <functional>
#include <memory>
#include <variant>

#include "http/http_server.h"
#include "origin/ingest/queue/publish_queue.h"
#include "origin/ingest/seals/arrived_parts.h"

namespace touchline::origin {

/// A request to run, or its refusal.
using parsed_request = std::variant<submission, publish_result>;

/// 1 without the header.
std::variant<std::uint32_t, publish_result> read_planned_parts(const http::request& request);

struct part_requests {
  /// For the newest of the parts.
  std::function<parsed_request(const arrived_parts&)> part;
  std::function<parsed_request(std::string_view body, const arrived_parts&)> whole;
};

/// `source` is that of the upload's head. `respond` runs at most once.
std::shared_ptr<http::body_sink> make_part_sink(publish_queue& queue, std::uint32_t planned,
                                                part_requests requests, const request_source& source,
                                                operation::callback respond);

}  // namespace touchline::origin
