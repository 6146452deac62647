#include "util/json.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <span>
#include <utility>
#include <vector>

#include "util/json_fault.h"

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

  /// A key with two values is refused, since either could be the one that was meant.
  bool end_object() override {
    const std::span<json> values = innermost();
    const std::span<std::string> keys = std::span(keys_).last(values.size());
    json::object_t object;
    object.reserve(keys.size());
    absl::flat_hash_map<std::string, std::size_t> places;
    for (std::size_t at = 0; at < keys.size(); ++at) {
      const std::size_t place = keys.size() <= max_keys_searched
                                    ? static_cast<std::size_t>(object.find(keys[at]) - object.begin())
                                    : places.try_emplace(keys[at], object.size()).first->second;
      if (place == object.size()) {
        object.emplace_back(std::move(keys[at]), std::move(values[at]));
      } else if (std::span(object.data(), object.size())[place].second != values[at]) {
        repeated_key_ = keys[at];
        return false;
      }
    }
    keys_.resize(keys_.size() - keys.size());
    return close(std::move(object));
  }

  [[nodiscard]] const std::optional<std::string>& repeated_key() const { return repeated_key_; }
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
  std::optional<std::string> repeated_key_;
};

}  // namespace

std::optional<json> parse_json(std::string_view text) {
  builder built;
  if (!json::sax_parse(text, &built)) {
    return std::nullopt;
  }
  return std::move(built).result();
}

std::string why_not_an_object(std::string_view text) {
  if (text.empty()) {
    return "it is empty";
  }
  if (builder built; !json::sax_parse(text, &built) && built.repeated_key()) {
    return fmt::format("it gives the key {} two values", dump(built.repeated_key()->substr(0, 64)));
  }
  try {
    return nlohmann::json::parse(text).is_object()
               ? fmt::format("it is nested more than {} deep", max_json_depth)
               : "it is another kind of value";
  } catch (const json::parse_error& error) {
    constexpr std::size_t quoted_bytes = 24;
    const std::size_t at = std::min(error.byte, text.size()) - 1;
    return fmt::format("at byte {} it stops being JSON in UTF-8: {}", at + 1,
                       dump(text.substr(at - std::min(at, quoted_bytes / 2), quoted_bytes)));
  } catch (const json::out_of_range&) {
    return "a number in it is too large";
  }
}

std::string dump(const json& value) {
  return value.dump(-1, ' ', false, json::error_handler_t::replace);
}

}  // namespace touchline::util
