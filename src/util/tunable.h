// A number that decides behaviour under load. Each is declared once, with its unit, bounds and reason, and an
// experiment sets it by name instead of patching the source.
#pragma once

#include <string_view>
#include <vector>

namespace touchline::util {

struct tunable_info {
  const char* name;
  double value;
  const char* unit;
  double min;
  double max;
  const char* reason;
};

/// In order of declaration.
std::vector<tunable_info*>& all_tunables();

/// Applies "name=value,name=value". Call it before any thread starts. Throws std::invalid_argument, naming
/// the entry, for an unknown name or a value out of bounds.
void set_tunables(std::string_view assignments);

template <class Number>
class tunable {
 public:
  explicit tunable(tunable_info info) noexcept : info_(info) { all_tunables().push_back(&info_); }
  tunable(const tunable&) = delete;
  tunable& operator=(const tunable&) = delete;
  ~tunable() = default;

  Number operator()() const { return static_cast<Number>(info_.value); }

 private:
  tunable_info info_;
};

}  // namespace touchline::util
