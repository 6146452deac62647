#include "util/json.h"

#include <absl/container/flat_hash_map.h>

#include <utility>
#include <vector>

namespace touchline::util {
namespace {

/// So few are searched sooner than they are hashed.
constexpr std::size_t max_keys_searched = 8;
constexpr std::size_t usual_members = 4;

/// Builds a value in time that is linear in its text. The library's own builder searches an object's keys for
/// each new one, and with a callback scans an array after each of its objects.
class builder final : public json::json_sax_t {
 public:
  bool null() override { return add(nullptr); }
  bool boolean(bool value) override { return add(value); }
  bool number_integer(number_integer_t value) override { return add(value); }
  bool number_unsigned(number_unsigned_t value) override { return add(value); }
  bool number_float(number_float_t value, const string_t& /*text*/) override { return add(value); }
  bool string(string_t& value) override { return add(std::move(value)); }
  bool binary(binary_t& /*value*/) override { return false; }
  bool start_array(std::size_t /*size*/) override { return open(); }
  bool start_object(std::size_t /*size*/) override { return open(); }
  bool parse_error(std::size_t /*at*/, const std::string& /*token*/,
                   const json::exception& /*cause*/) override {
    return false;
  }

  bool key(string_t& name) override {
    levels_.back().keys.reserve(usual_members);
    levels_.back().keys.push_back(std::move(name));
    return true;
  }

  bool end_array() override { return add(close().values); }

  /// A repeated key keeps its first place and its last value.
  bool end_object() override {
    level read = close();
    json::object_t object;
    object.reserve(read.keys.size());
    if (read.keys.size() <= max_keys_searched) {
      for (std::size_t at = 0; at < read.keys.size(); ++at) {
        object[read.keys[at]] = std::move(read.values[at]);
      }
      return add(std::move(object));
    }
    absl::flat_hash_map<std::string, json*> values;
    for (std::size_t at = 0; at < read.keys.size(); ++at) {
      json*& value = values[read.keys[at]];
      if (value == nullptr) {
        value = &object.emplace_back(std::move(read.keys[at]), nullptr).second;
      }
      *value = std::move(read.values[at]);
    }
    return add(std::move(object));
  }

  json result() && { return std::move(levels_.front().values.front()); }

 private:
  struct level {
    std::vector<std::string> keys;
    json::array_t values;
  };

  [[nodiscard]] bool within_limit() const { return levels_.size() - 1 <= max_json_depth; }

  bool add(json value) {
    levels_.back().values.push_back(std::move(value));
    return within_limit();
  }

  bool open() {
    const bool allowed = within_limit();
    levels_.emplace_back().values.reserve(usual_members);
    return allowed;
  }

  level close() {
    level innermost = std::move(levels_.back());
    levels_.pop_back();
    return innermost;
  }

  std::vector<level> levels_{1};  // the first holds the result
};

}  // namespace

std::optional<json> parse_json(std::string_view text) {
  builder built;
  if (!json::sax_parse(text, &built)) {
    return std::nullopt;
  }
  return std::move(built).result();
}

std::string dump(const json& value) {
  return value.dump(-1, ' ', false, json::error_handler_t::replace);
}

}  // namespace touchline::util
