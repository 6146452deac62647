#include "rehearsal/report/histogram.h"

#include <algorithm>
#include <cmath>

#include "rehearsal/wire.pb.h"

namespace touchline::rehearsal {
namespace {

constexpr millis exact_ms = 1000;
constexpr double growth = 1.01;
constexpr std::size_t last_bucket = 2400;  // about 13 days

std::size_t bucket_of(millis wait_ms) {
  if (wait_ms == never) {
    return 0;
  }
  if (wait_ms <= exact_ms) {
    return 1 + static_cast<std::size_t>(std::max<millis>(wait_ms, 0));
  }
  const double steps = std::ceil(std::log(static_cast<double>(wait_ms) / exact_ms) / std::log(growth));
  return 1 + exact_ms + static_cast<std::size_t>(steps);
}

millis top_of(std::size_t bucket) {
  const millis place = static_cast<millis>(bucket) - 1;
  return place <= exact_ms ? place : static_cast<millis>(exact_ms * std::pow(growth, place - exact_ms));
}

}  // namespace

void histogram::add_to(std::size_t bucket, std::uint64_t count) {
  bucket = std::min(bucket, last_bucket);
  buckets_.resize(std::max(buckets_.size(), bucket + 1));
  buckets_[bucket] += count;
  count_ += count;
}

void histogram::add(millis wait_ms) {
  add_to(bucket_of(wait_ms), 1);
}

void histogram::merge(const histogram& other) {
  for (std::size_t bucket = other.buckets_.size(); bucket-- > 0;) {
    add_to(bucket, other.buckets_[bucket]);
  }
}

void histogram::merge(const wire::series& other) {
  for (int i = 0; i < std::min(other.buckets_size(), other.counts_size()); ++i) {
    add_to(other.buckets(i), other.counts(i));
  }
}

void histogram::write(wire::series& out) const {
  for (std::uint32_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    if (buckets_[bucket] > 0) {
      out.add_buckets(bucket);
      out.add_counts(buckets_[bucket]);
    }
  }
}

std::optional<millis> histogram::quantile(double share) const {
  const auto wanted = static_cast<std::uint64_t>(std::ceil(share * static_cast<double>(count_) - 1e-6));
  std::uint64_t passed = 0;
  for (std::size_t bucket = 1; bucket < buckets_.size(); ++bucket) {
    passed += buckets_[bucket];
    if (passed >= wanted) {
      return top_of(bucket);
    }
  }
  return count_ == 0 ? std::optional<millis>(0) : std::nullopt;
}

}  // namespace touchline::rehearsal
