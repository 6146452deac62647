#include "edge/delivery/segment_query.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "admin/numbers.h"
#include "edge/delivery/availability.h"
#include "media/parts.h"

namespace touchline::edge {

std::optional<millis> read_wait(std::string_view text, millis longest_ms,
                                const http::response_handle& reply) {
  const std::optional<std::uint64_t> wait_ms = admin::parse_number(text);
  if (!wait_ms) {
    reply.problem(400, "'wait' is not a number. Give whole milliseconds, such as wait=2100.");
    return std::nullopt;
  }
  return static_cast<millis>(std::min<std::uint64_t>(*wait_ms, longest_ms));
}

std::optional<segment_query> read_segment_query(const session_request& request) {
  const auto wait_text = request.http.parameter("wait");
  const std::optional<millis> wait_ms =
      wait_text ? read_wait(*wait_text, max_hold_ms, request.reply) : default_hold_ms(request.match);
  if (!wait_ms) {
    return std::nullopt;
  }
  const auto part_text = request.http.parameter("part");
  const std::uint64_t index = part_text ? admin::parse_number(*part_text).value_or(media::max_parts) : 0;
  if (index >= media::max_parts) {
    request.reply.problem(400, "'part' is a part's index, counted from 0. Use the names in the playlist.");
    return std::nullopt;
  }
  const std::string stream = request.http.parameter("stream").value_or("0");
  if (stream != "0" && (stream != "1" || part_text)) {
    request.reply.problem(400,
                          "'stream' is 1 or 0, and is for a whole segment. Leave out 'part' with stream=1.");
    return std::nullopt;
  }
  const std::uint64_t hops = admin::parse_number(request.http.parameter("hops").value_or("")).value_or(0);
  return segment_query{.wait_ms = *wait_ms,
                       .has_wait = wait_text.has_value(),
                       .part = static_cast<std::uint16_t>(part_text ? index + 1 : 0),
                       .stream = stream == "1",
                       .hops = static_cast<std::uint8_t>(std::min<std::uint64_t>(hops, max_hops))};
}

std::string redirected_query(std::string_view query, int hops, std::optional<millis> wait_ms) {
  std::vector<std::string> fields =
      absl::StrSplit(absl::string_view(query.data(), query.size()), '&', absl::SkipEmpty());
  std::erase_if(fields, [](const std::string& each) { return each.starts_with("hops="); });
  for (std::string& each : fields) {
    if (wait_ms && each.starts_with("wait=")) {
      each = fmt::format("wait={}", *wait_ms);
    }
  }
  if (hops > 0) {
    fields.push_back(fmt::format("hops={}", hops));
  }
  return absl::StrJoin(fields, "&");
}

}  // namespace touchline::edge
