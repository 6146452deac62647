#include "util/json.h"

namespace touchline::util {

std::optional<json> parse_json(std::string_view text) {
  bool too_deep = false;
  const auto within_limit = [&too_deep](int depth, json::parse_event_t, json&) {
    too_deep = too_deep || depth > max_json_depth;
    return !too_deep;
  };
  json value = json::parse(text, within_limit, false);
  if (too_deep || value.is_discarded()) {
    return std::nullopt;
  }
  return value;
}

std::string dump(const json& value) {
  return value.dump(-1, ' ', false, json::error_handler_t::replace);
}

}  // namespace touchline::util
