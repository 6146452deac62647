// The process's Prometheus registry. Look a metric up once and keep the reference.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>

#include <map>
#include <string>

namespace touchline::util {

using labels = std::map<std::string, std::string>;

/// The same name and labels give the same metric.
prometheus::Counter& counter(const std::string& name, const std::string& help, const labels& with = {});
prometheus::Gauge& gauge(const std::string& name, const std::string& help, const labels& with = {});
/// Observations are in seconds, with buckets from 1 ms to 5 s.
prometheus::Histogram& latency_histogram(const std::string& name, const std::string& help,
                                         const labels& with = {});

std::string metrics_text();

}  // namespace touchline::util
