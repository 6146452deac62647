// The process's Prometheus metrics. Look a metric up once and keep the reference.
//
// Loops that ran on several cores would pass a shared counter's cache line to and fro, and overwrite each
// other's gauges. So a thread can have a copy of its own of each metric, and a scrape combines the copies.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>

#include <map>
#include <string>

namespace touchline::util {

using labels = std::map<std::string, std::string>;

/// From now on, the calling thread's lookups give its own copies, whose Value() is only its own part. They
/// outlive the thread.
void use_own_metrics();

/// The same name and labels give the same metric.
prometheus::Counter& counter(const std::string& name, const std::string& help, const labels& with = {});
/// A fact about the whole process, so all threads get the same one.
prometheus::Gauge& gauge(const std::string& name, const std::string& help, const labels& with = {});
/// These two are for what each loop knows of its own viewers or sockets.
prometheus::Gauge& summed_gauge(const std::string& name, const std::string& help, const labels& with = {});
prometheus::Gauge& highest_gauge(const std::string& name, const std::string& help, const labels& with = {});
/// Observations are in seconds, with buckets from 1 ms to 5 s.
prometheus::Histogram& latency_histogram(const std::string& name, const std::string& help,
                                         const labels& with = {});

std::string metrics_text();

}  // namespace touchline::util
