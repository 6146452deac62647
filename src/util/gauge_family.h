// Gauges whose labels come and go, as a match's name does.
#pragma once

#include <prometheus/family.h>

#include <set>

#include "util/metrics.h"

namespace touchline::util {

class gauge_family {
 public:
  gauge_family(const std::string& name, const std::string& help);

  void set(const labels& with, double value);
  /// Removes each gauge that has not been set since the last call.
  void remove_others();

 private:
  prometheus::Family<prometheus::Gauge>& family_;
  std::set<labels> earlier_;
  std::set<labels> current_;
};

}  // namespace touchline::util
