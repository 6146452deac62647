#include "sessions/model/audience_codec.h"

#include "sessions/model/counting.h"

namespace touchline::sessions {
namespace {

void count_by_span(std::span<const run> runs, const wire::audience_query& query,
                   google::protobuf::RepeatedField<std::uint32_t>& counts) {
  int span = 0;
  for (const run& each : runs) {
    for (std::uint64_t first = each.first; each.sponsor == query.sponsor() && first <= each.last;) {
      while (span < query.cuts_size() && query.cuts(span) <= first) {
        ++span;
      }
      const std::uint64_t past_run = std::uint64_t{each.last} + 1;
      const std::uint64_t end =
          span < query.cuts_size() ? std::min<std::uint64_t>(query.cuts(span), past_run) : past_run;
      counts.Resize(span + 1, 0);
      counts[span] += end - first;
      first = end;
    }
  }
}

}  // namespace

wire::viewer_profile to_wire(const viewer_profile& viewer) {
  wire::viewer_profile sent;
  sent.set_member(viewer.member);
  sent.set_country(std::string(viewer.country.text()));
  sent.set_language(viewer.language);
  return sent;
}

viewer_profile from_wire(const wire::viewer_profile& viewer) {
  viewer_profile read{.member = viewer.member(), .language = static_cast<std::uint16_t>(viewer.language())};
  if (viewer.country().size() == read.country.letters.size() && viewer.country().front() != 0) {
    std::ranges::copy(viewer.country(), read.country.letters.begin());
  }
  return read.empty() ? viewer_profile{} : read;
}

void add_to_audience(const wire::batch& asked, const session_key& key, const record& held,
                     wire::answer& out) {
  const wire::audience_query& query = asked.audience();
  const viewer_profile& viewer = held.control->viewer;
  if ((query.member() != 0 && viewer.member != query.member()) ||
      (viewer.empty() && held.runs.empty() && held.runs_in(asked.bill()).empty() &&
       held.control->delivered.empty())) {
    return;
  }
  wire::audience_entry entry;
  if (query.has_sponsor()) {
    count_by_span(held.runs_in(asked.bill()), query, *entry.mutable_impressions());
    count_by_span(counted_by_delivery(held).delivered, query, *entry.mutable_delivered());
    if (entry.impressions().empty() && entry.delivered().empty()) {
      return;
    }
  }
  entry.set_random(key.low);
  entry.set_join_epoch(key.high);
  *entry.mutable_viewer() = to_wire(viewer);
  entry.set_ended(held.control.ended());
  out.mutable_audience()->Add(std::move(entry));
}

}  // namespace touchline::sessions
