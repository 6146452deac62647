#include "origin/ingest/routes/segment_upload.h"

#include <utility>

#include "admin/numbers.h"
#include "origin/ingest/requests/requests.h"
#include "overlay/input/event_time.h"

namespace touchline::origin {
namespace {

/// What a publisher says of a segment before its bytes.
struct numbered_label {
  std::string match;
  std::uint64_t number = 0;
  millis time_ms = 0;
  std::uint32_t planned_parts = 1;
};

std::variant<numbered_label, publish_result> read_numbered_label(const http::request& request,
                                                                 const admin::path_parts& path) {
  const auto number = admin::parse_number(path[4]);
  const auto time_ms = admin::parse_number(request.header("Touchline-Time"));
  const auto parts = read_planned_parts(request);
  if (!number) {
    return publish_result{400, "A segment's number is a whole number, counted from 0."};
  }
  if (!time_ms || !std::in_range<millis>(*time_ms)) {
    return publish_result{
        400, "Give the time of the segment's first frame, in Unix milliseconds, as Touchline-Time."};
  }
  if (const auto* refusal = std::get_if<publish_result>(&parts)) {
    return *refusal;
  }
  if (std::cmp_less(*time_ms, overlay::min_unix_ms)) {
    return publish_result{422, "Touchline-Time is too small to be in Unix milliseconds. Is it in seconds?"};
  }
  return numbered_label{std::string(path[2]), *number, static_cast<millis>(*time_ms),
                        std::get<std::uint32_t>(parts)};
}

parsed_request read_numbered_body(const publish_queue& at, const numbered_label& label, std::string_view body,
                                  const arrived_parts& arrived) {
  if (body.empty()) {
    return publish_result{400, "The body is empty. Send the segment's bytes."};
  }
  if (auto refusal = refuse_container(media::identify(body))) {
    return *refusal;
  }
  return put_segment(at, label.match, label.number, label.time_ms, std::string(body), arrived);
}

parsed_request read_numbered_part(const publish_queue& at, const numbered_label& label,
                                  const arrived_parts& arrived) {
  if (auto refusal = refuse_container(media::identify(*arrived.parts.back().bytes))) {
    return *refusal;
  }
  return put_part(at, label.match, label.number, label.time_ms, arrived);
}

}  // namespace

parsed_request read_segment(const publish_queue& at, const http::request& request,
                            const admin::path_parts& path) {
  const auto read = read_numbered_label(request, path);
  const auto* label = std::get_if<numbered_label>(&read);
  return label != nullptr ? read_numbered_body(at, *label, request.body, {label->planned_parts})
                          : std::get<publish_result>(read);
}

std::shared_ptr<http::body_sink> stream_segment(publish_queue& at, const http::request& request,
                                                const admin::path_parts& path, const request_source& source,
                                                operation::callback respond) {
  const auto read = read_numbered_label(request, path);
  const auto* label = std::get_if<numbered_label>(&read);
  if (label == nullptr || label->planned_parts == 1) {
    return nullptr;
  }
  return make_part_sink(at, label->planned_parts,
                        {std::bind_front(read_numbered_part, std::cref(at), *label),
                         std::bind_front(read_numbered_body, std::cref(at), *label)},
                        source, std::move(respond));
}

}  // namespace touchline::origin
