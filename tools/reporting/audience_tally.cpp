#include "reporting/audience_tally.h"

#include <algorithm>

#include "model/session_text.h"

namespace touchline::reporting {
namespace {

/// Takes viewings in order of member.
struct running_figures {
  figures sum;
  member_id last_member = 0;

  void add(member_id member, std::uint32_t segments, double seconds) {
    if (segments > 0) {
      sum.segments += segments;
      sum.seconds += seconds;
      sum.members += std::exchange(last_member, member) != member ? 1 : 0;
    }
  }
};

const util::json& list_in(const util::json& session, const char* key) {
  static const util::json none = util::json::array();
  const auto found = session.find(key);
  return found == session.end() ? none : *found;
}

}  // namespace

audience_tally::audience_tally(std::vector<span> spans) : spans_(std::move(spans)) {
  for (const span& each : spans_) {
    index_of(period, each.period);
  }
}

std::uint16_t audience_tally::index_of(dimension of, const std::string& label) {
  std::vector<std::string>& known = labels_.at(of);
  const auto index = std::ranges::find(known, label) - known.begin();
  if (index == std::ssize(known)) {
    known.push_back(label);
  }
  return static_cast<std::uint16_t>(index);
}

void audience_tally::add(const util::json& session) {
  const std::optional<member_id> member = parse_member(session.value("member", ""));
  viewing each{member ? *member : 2 * ++unnamed_sessions_,  // no member's id is even
               {0, index_of(country, session.value("country", "unknown")),
                index_of(language, session.value("language", "unknown"))}};
  const util::json& acknowledged = list_in(session, "impressions");
  const util::json& delivered = list_in(session, "delivered");
  for (; each.span < std::max(acknowledged.size(), delivered.size()); ++each.span) {
    each.where[period] = index_of(period, spans_.at(each.span).period);
    each.acknowledged = each.span < acknowledged.size() ? acknowledged[each.span].get<std::uint32_t>() : 0;
    each.delivered = each.span < delivered.size() ? delivered[each.span].get<std::uint32_t>() : 0;
    if (each.acknowledged + each.delivered > 0) {
      viewings_.push_back(each);
    }
  }
}

void audience_tally::close() {
  std::ranges::sort(viewings_, {}, &viewing::member);
}

double audience_tally::seconds_of(const viewing& each, std::uint32_t segments) const {
  return segments * spans_[each.span].seconds / spans_[each.span].segments;
}

std::vector<row> audience_tally::rows_by(const std::vector<dimension>& dimensions) const {
  std::map<cell, std::pair<running_figures, running_figures>> cells;
  if (dimensions.empty()) {
    cells.try_emplace({});
  }
  for (const viewing& each : viewings_) {
    cell where{};
    for (const dimension kept : dimensions) {
      where.at(kept) = each.where.at(kept);
    }
    auto& [acknowledged, delivered] = cells[where];
    acknowledged.add(each.member, each.acknowledged, seconds_of(each, each.acknowledged));
    delivered.add(each.member, each.delivered, seconds_of(each, each.delivered));
  }
  std::map<std::tuple<std::uint16_t, double, decltype(row::labels)>, row> ordered;
  for (const auto& [where, sums] : cells) {
    row made{{}, sums.first.sum, sums.second.sum};
    for (const dimension kept : dimensions) {
      made.labels.at(kept) = labels_.at(kept).at(where.at(kept));
    }
    ordered[{where[period], -made.acknowledged.seconds, made.labels}] = made;
  }
  std::vector<row> rows;
  rows.reserve(ordered.size());
  for (auto& [place, each] : ordered) {
    rows.push_back(std::move(each));
  }
  return rows;
}

std::vector<double> audience_tally::seconds_by_member() const {
  std::vector<double> seconds;
  member_id last_member = 0;
  for (const viewing& each : viewings_) {
    if (each.acknowledged > 0) {
      seconds.resize(seconds.size() + (std::exchange(last_member, each.member) != each.member ? 1 : 0));
      seconds.back() += seconds_of(each, each.acknowledged);
    }
  }
  std::ranges::sort(seconds);
  return seconds;
}

}  // namespace touchline::reporting
