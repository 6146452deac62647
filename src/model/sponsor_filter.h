// Which sponsors a session may be shown. It goes by name, so it also covers a sponsor that is added later.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace touchline {

struct sponsor_filter {
  static constexpr int hash_bits = 48;
  /// Each name adds eight characters to the session's URL.
  static constexpr std::size_t max_names = 256;

  std::vector<std::uint64_t> name_hashes;  // empty allows every sponsor

  void add(std::string_view name);
  /// Of a member who is to be shown no sponsor and no ad. No sponsor has the empty name.
  void allow_none() { add(""); }
  [[nodiscard]] bool allows_none() const { return name_hashes.size() == 1 && lists(""); }
  [[nodiscard]] bool allows(std::string_view name) const { return name_hashes.empty() || lists(name); }
  [[nodiscard]] bool lists(std::string_view name) const;
  bool operator==(const sponsor_filter&) const = default;
};

}  // namespace touchline
