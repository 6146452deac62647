// Structured logs: one JSON object a line on standard error. Users' text is escaped, so it stays text.
// Never pass a token, a receipt or a session URL.
#pragma once

#include <fmt/format.h>

#include <initializer_list>
#include <string>
#include <string_view>

namespace touchline::log {

struct field {
  template <class T>
  field(std::string_view key, const T& shown) : name(key), value(fmt::to_string(shown)) {}
  std::string_view name;
  std::string value;
};

/// Names the node in every later line.
void set_node(std::string name);

/// `event` is a fixed phrase; whatever varies goes in the fields: log::info("sealed", {{"segment", n}}).
/// Each event is limited to 20 lines a second, and the next line written says how many were dropped.
void info(std::string_view event, std::initializer_list<field> fields = {});
void warn(std::string_view event, std::initializer_list<field> fields = {});
void error(std::string_view event, std::initializer_list<field> fields = {});

}  // namespace touchline::log
