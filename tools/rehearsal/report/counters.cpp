#include "rehearsal/report/counters.h"

#include "rehearsal/wire.pb.h"

namespace touchline::rehearsal {

bool counters::wants_note(topic about) {
  constexpr unsigned notes_per_topic = 4;
  unsigned& noted = noted_.at(static_cast<std::size_t>(about));
  noted = std::min(noted + 1, notes_per_topic + 1);
  return noted <= notes_per_topic;
}

void counters::drain(wire::counters_delta& out) {
  for (std::uint32_t kind = 0; kind < counts_.size(); ++kind) {
    wire::series& series = *out.add_counts();
    series.set_kind(kind);
    for (const auto& [index, amount] : counts_.at(kind)) {
      series.add_buckets(index);
      series.add_counts(amount);
    }
  }
  for (std::uint32_t kind = 0; kind < timings_.size(); ++kind) {
    for (const auto& [index, waits] : timings_.at(kind)) {
      wire::series& series = *out.add_timings();
      series.set_kind(kind);
      series.set_index(index);
      waits.write(series);
    }
  }
  for (note& each : notes_) {
    wire::note& sent = *out.add_notes();
    sent.set_topic(static_cast<std::uint32_t>(each.about));
    sent.set_text(std::move(each.text));
  }
  *this = counters();
}

void counters::merge(const wire::counters_delta& more) {
  for (const wire::series& series : more.counts()) {
    for (int i = 0;
         series.kind() < counts_.size() && i < std::min(series.buckets_size(), series.counts_size()); ++i) {
      counts_.at(series.kind())[series.buckets(i)] += series.counts(i);
    }
  }
  for (const wire::series& series : more.timings()) {
    if (series.kind() < timings_.size()) {
      timings_.at(series.kind())[series.index()].merge(series);
    }
  }
  for (const wire::note& each : more.notes()) {
    if (each.topic() < topic_names.size() && wants_note(static_cast<topic>(each.topic()))) {
      notes_.push_back({static_cast<topic>(each.topic()), each.text()});
    }
  }
}

std::uint64_t counters::at(count what, std::uint32_t index) const {
  const auto found = of(what).find(index);
  return found == of(what).end() ? 0 : found->second;
}

std::uint64_t counters::total(count what) const {
  std::uint64_t sum = 0;
  for (const auto& [index, amount] : of(what)) {
    sum += amount;
  }
  return sum;
}

histogram counters::total(timing what) const {
  histogram sum;
  for (const auto& [index, waits] : of(what)) {
    sum.merge(waits);
  }
  return sum;
}

histogram counters::span(timing what, std::uint32_t first, std::uint32_t end) const {
  histogram sum;
  for (std::uint32_t index = first; index < end; ++index) {
    if (const auto found = of(what).find(index); found != of(what).end()) {
      sum.merge(found->second);
    }
  }
  return sum;
}

std::uint64_t counters::found(topic about) const {
  return at(count::findings, static_cast<std::uint32_t>(about));
}

std::uint64_t counters::violations() const {
  std::uint64_t sum = 0;
  for (std::size_t kind = 0; kind < violation_kinds; ++kind) {
    sum += found(static_cast<topic>(kind));
  }
  return sum;
}

}  // namespace touchline::rehearsal
