#include "util/metrics.h"

#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <deque>
#include <fstream>

#include "util/gauge_family.h"
#include "util/match_counter.h"
#include "util/metrics_subset.h"

namespace touchline::util {
namespace {

/// One thread's copies, by how a scrape combines them with the others'.
struct metric_copies {
  prometheus::Registry summed;
  prometheus::Registry highest;
};

struct process_metrics {
  metric_copies shared;
  std::mutex mutex;
  std::deque<metric_copies> of_threads;
};

process_metrics& all_metrics() {
  static process_metrics instance;
  return instance;
}

thread_local metric_copies* own_copies = nullptr;

metric_copies& copies_here() {
  return own_copies != nullptr ? *own_copies : all_metrics().shared;
}

prometheus::Registry& registry() {
  return all_metrics().shared.summed;
}

void add_sample(prometheus::ClientMetric& to, const prometheus::ClientMetric& more) {
  to.counter.value += more.counter.value;
  to.gauge.value += more.gauge.value;
  to.histogram.sample_count += more.histogram.sample_count;
  to.histogram.sample_sum += more.histogram.sample_sum;
  for (std::size_t index = 0; index < to.histogram.bucket.size(); ++index) {
    to.histogram.bucket[index].cumulative_count += more.histogram.bucket.at(index).cumulative_count;
  }
}

void keep_highest_sample(prometheus::ClientMetric& to, const prometheus::ClientMetric& other) {
  to.gauge.value = std::max(to.gauge.value, other.gauge.value);
}

void merge_into(std::vector<prometheus::MetricFamily>& families, const prometheus::Registry& copies,
                void (*combine)(prometheus::ClientMetric&, const prometheus::ClientMetric&)) {
  for (prometheus::MetricFamily& family : copies.Collect()) {
    const auto known = std::ranges::find(families, family.name, &prometheus::MetricFamily::name);
    if (known == families.end()) {
      families.push_back(std::move(family));
      continue;
    }
    for (prometheus::ClientMetric& sample : family.metric) {
      const auto same = std::ranges::find(known->metric, sample.label, &prometheus::ClientMetric::label);
      if (same == known->metric.end()) {
        known->metric.push_back(std::move(sample));
      } else {
        combine(*same, sample);
      }
    }
  }
}

std::vector<prometheus::MetricFamily> collect_metrics() {
  process_metrics& all = all_metrics();
  std::vector<prometheus::MetricFamily> families = all.shared.summed.Collect();
  merge_into(families, all.shared.highest, keep_highest_sample);
  const std::scoped_lock held(all.mutex);
  for (const metric_copies& each : all.of_threads) {
    merge_into(families, each.summed, add_sample);
    merge_into(families, each.highest, keep_highest_sample);
  }
  return families;
}

}  // namespace

void use_own_metrics() {
  const std::scoped_lock held(all_metrics().mutex);
  own_copies = &all_metrics().of_threads.emplace_back();
}

prometheus::Counter& counter(const std::string& name, const std::string& help, const labels& with) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(copies_here().summed).Add(with);
}

prometheus::Gauge& gauge(const std::string& name, const std::string& help, const labels& with) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(registry()).Add(with);
}

prometheus::Gauge& summed_gauge(const std::string& name, const std::string& help, const labels& with) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(copies_here().summed).Add(with);
}

prometheus::Gauge& highest_gauge(const std::string& name, const std::string& help, const labels& with) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(copies_here().highest).Add(with);
}

prometheus::Histogram& latency_histogram(const std::string& name, const std::string& help,
                                         const labels& with) {
  const prometheus::Histogram::BucketBoundaries seconds{0.001, 0.005, 0.01, 0.025, 0.05, 0.1,
                                                        0.2,   0.3,   0.5,  1,     2,    5};
  return prometheus::BuildHistogram().Name(name).Help(help).Register(copies_here().summed).Add(with, seconds);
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
  prometheus::Counter& cpu = prometheus::BuildCounter()
                                 .Name("process_cpu_seconds_total")
                                 .Help("Processor time used by this process.")
                                 .Register(registry())
                                 .Add({});
  cpu.Increment(static_cast<double>(std::clock()) / CLOCKS_PER_SEC - cpu.Value());
  double size_pages = 0;
  double resident_pages = 0;
  std::ifstream("/proc/self/statm") >> size_pages >> resident_pages;
  gauge("process_resident_memory_bytes", "Memory that this process holds.")
      .Set(resident_pages * static_cast<double>(sysconf(_SC_PAGESIZE)));
  return prometheus::TextSerializer().Serialize(collect_metrics());
}

std::string metrics_text(std::span<const std::string_view> names) {
  std::vector<prometheus::MetricFamily> families = collect_metrics();
  std::erase_if(families,
                [names](const auto& family) { return std::ranges::count(names, family.name) == 0; });
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace touchline::util
