#include "util/json.h"

#include <absl/container/flat_hash_map.h>

#include <span>
#include <utility>
#include <vector>

namespace touchline::util {
namespace {

/// So few are searched sooner than they are hashed.
constexpr std::size_t max_keys_searched = 8;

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
    keys_.push_back(std::move(name));
    return true;
  }

  bool end_array() override {
    const std::span<json> values = innermost();
    return close(
        json::array_t(std::make_move_iterator(values.begin()), std::make_move_iterator(values.end())));
  }

  /// A repeated key keeps its first place and its last value.
  bool end_object() override {
    const std::span<json> values = innermost();
    const std::span<std::string> keys = std::span(keys_).last(values.size());
    json::object_t object;
    object.reserve(keys.size());
    absl::flat_hash_map<std::string, json*> places;
    for (std::size_t at = 0; at < keys.size(); ++at) {
      if (keys.size() <= max_keys_searched) {
        object[keys[at]] = std::move(values[at]);
        continue;
      }
      json*& place = places[keys[at]];
      if (place == nullptr) {
        place = &object.emplace_back(std::move(keys[at]), nullptr).second;
      }
      *place = std::move(values[at]);
    }
    keys_.resize(keys_.size() - keys.size());
    return close(std::move(object));
  }

  json result() && { return std::move(values_.front()); }

 private:
  [[nodiscard]] bool within_limit() const { return starts_.size() <= max_json_depth; }
  std::span<json> innermost() { return std::span(values_).subspan(starts_.back()); }

  bool add(json value) {
    values_.push_back(std::move(value));
    return within_limit();
  }

  bool open() {
    const bool allowed = within_limit();
    starts_.push_back(values_.size());
    return allowed;
  }

  bool close(json whole) {
    values_.resize(starts_.back());
    starts_.pop_back();
    return add(std::move(whole));
  }

  // The members of every array and object that is open, outermost first.
  std::vector<std::string> keys_;
  std::vector<json> values_;
  std::vector<std::size_t> starts_;  // of each in `values_`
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
