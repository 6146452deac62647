#include "admin/totals_json.h"

namespace touchline::admin {
namespace {

/// For a write that was in flight as the window closed, and for edges whose clocks run behind.
constexpr millis settling_ms = 60000;

util::json counts_json(const model::match_info& match, const std::vector<std::uint64_t>& by_sponsor) {
  std::uint64_t total = 0;
  util::json sponsors = util::json::object();
  for (int index = 0; index < match.choices().sponsors_size() && index < std::ssize(by_sponsor); ++index) {
    total += by_sponsor[index];
    if (by_sponsor[index] > 0) {
      sponsors[match.choices().sponsors(index)] = by_sponsor[index];
    }
  }
  return {{"total", total}, {"sponsors", std::move(sponsors)}};
}

}  // namespace

util::json totals_json(const model::match_info& match, const sessions::totals& counted) {
  util::json shown = counts_json(match, counted.by_sponsor);
  shown["complete_as_of"] = counted.complete_as_of_ms;
  shown["final"] =
      match.ended_ms() != 0 && counted.complete_as_of_ms > match.ended_ms() + receipt_window_ms + settling_ms;
  return shown;
}

util::json stretches_json(const model::match_info& match, const sessions::stretch_table& counted) {
  util::json shown = util::json::array();
  for (const std::vector<std::uint64_t>& by_sponsor : counted) {
    const std::size_t first = shown.size() * sessions::stretch_segments;
    shown.push_back({{"first", first}, {"last", first + sessions::stretch_segments - 1}});
    shown.back().update(counts_json(match, by_sponsor));
  }
  return shown;
}

}  // namespace touchline::admin
