#include "base/metrics.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

namespace touchline::base {
namespace {

prometheus::Registry& registry() {
  static prometheus::Registry instance;
  return instance;
}

}  // namespace

prometheus::Counter& counter(const std::string& name, const std::string& help, const labels& with) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(registry()).Add(with);
}

prometheus::Gauge& gauge(const std::string& name, const std::string& help, const labels& with) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(registry()).Add(with);
}

prometheus::Histogram& latency_histogram(const std::string& name, const std::string& help,
                                         const labels& with) {
  const prometheus::Histogram::BucketBoundaries seconds{0.001, 0.005, 0.01, 0.025, 0.05, 0.1,
                                                        0.2,   0.3,   0.5,  1,     2,    5};
  return prometheus::BuildHistogram().Name(name).Help(help).Register(registry()).Add(with, seconds);
}

std::string metrics_text() {
  return prometheus::TextSerializer().Serialize(registry().Collect());
}

}  // namespace touchline::base
