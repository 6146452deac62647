#include "util/metrics.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>

#include "util/gauge_family.h"
#include "util/match_counter.h"
#include "util/metrics_subset.h"

namespace touchline::util {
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

gauge_family::gauge_family(const std::string& name, const std::string& help)
    : family_(prometheus::BuildGauge().Name(name).Help(help).Register(registry())) {}

void gauge_family::set(const labels& with, double value) {
  family_.Add(with).Set(value);
  earlier_.erase(with);
  current_.insert(with);
}

void gauge_family::remove_others() {
  for (const labels& gone : std::exchange(earlier_, std::exchange(current_, {}))) {
    family_.Remove(&family_.Add(gone));
  }
}

match_counter::match_counter(const std::string& name, const std::string& help)
    : family_(prometheus::BuildCounter().Name(name).Help(help).Register(registry())) {}

void match_counter::increment(std::string_view match) {
  const std::scoped_lock held(mutex_);
  std::erase(matches_, match);
  family_.Add({{"match", matches_.emplace_back(match)}}).Increment();
  if (matches_.size() > max_matches) {
    family_.Remove(&family_.Add({{"match", matches_.front()}}));
    matches_.erase(matches_.begin());
  }
}

std::string metrics_text() {
  prometheus::Counter& cpu = counter("process_cpu_seconds_total", "Processor time used by this process.");
  cpu.Increment(static_cast<double>(std::clock()) / CLOCKS_PER_SEC - cpu.Value());
  double size_pages = 0;
  double resident_pages = 0;
  std::ifstream("/proc/self/statm") >> size_pages >> resident_pages;
  gauge("process_resident_memory_bytes", "Memory that this process holds.")
      .Set(resident_pages * static_cast<double>(sysconf(_SC_PAGESIZE)));
  return prometheus::TextSerializer().Serialize(registry().Collect());
}

std::string metrics_text(std::span<const std::string_view> names) {
  std::vector<prometheus::MetricFamily> families = registry().Collect();
  std::erase_if(families,
                [names](const auto& family) { return std::ranges::count(names, family.name) == 0; });
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace touchline::util
