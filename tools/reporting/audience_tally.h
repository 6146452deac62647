// Adds up one sponsor's sessions by period, country and language. A member counts once in each row, however
// many sessions they had.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "model/types.h"
#include "util/json.h"

namespace touchline::reporting {

enum dimension : std::uint8_t { period, country, language };
constexpr std::array dimension_names{"period", "country", "language"};

/// Consecutive segments of one period.
struct span {
  std::string period;
  segment_number first = 0;
  segment_number segments = 0;
  double seconds = 0;
};

struct figures {
  std::uint64_t segments = 0;
  double seconds = 0;
  std::uint64_t members = 0;
};

struct row {
  std::array<std::string, dimension_names.size()> labels;  // empty for a dimension that it is not divided by
  figures acknowledged;
  figures delivered;
};

class audience_tally {
 public:
  /// A session's counts are by these spans.
  explicit audience_tally(std::vector<span> spans);

  /// One of the `sessions` of `impressions?by=viewer`. One whose member is not known counts as a member of
  /// its own.
  void add(const util::json& session);
  /// No more can be added.
  void close();

  /// Periods are in the match's order, and otherwise the largest rows come first. With no dimension it gives
  /// the total.
  [[nodiscard]] std::vector<row> rows_by(const std::vector<dimension>& dimensions) const;
  /// Each member's acknowledged seconds, from the least.
  [[nodiscard]] std::vector<double> seconds_by_member() const;
  /// How many of the sessions each count as a member, since theirs is not known.
  [[nodiscard]] std::size_t unnamed_sessions() const { return unnamed_sessions_; }
  [[nodiscard]] const std::vector<span>& spans() const { return spans_; }

 private:
  using cell = std::array<std::uint16_t, dimension_names.size()>;  // an index into each list of labels
  /// One session in one span.
  struct viewing {
    member_id member = 0;
    cell where{};
    std::uint16_t span = 0;
    std::uint32_t acknowledged = 0;
    std::uint32_t delivered = 0;
  };

  std::uint16_t index_of(dimension of, const std::string& label);
  [[nodiscard]] double seconds_of(const viewing& each, std::uint32_t segments) const;

  std::vector<span> spans_;
  std::array<std::vector<std::string>, dimension_names.size()> labels_;
  std::vector<viewing> viewings_;  // by member, once closed
  std::size_t unnamed_sessions_ = 0;
};

}  // namespace touchline::reporting
