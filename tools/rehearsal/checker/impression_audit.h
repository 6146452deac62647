// The third promise, checked from the totals that nodes gave during the run and from what viewers
// acknowledged and had confirmed. It has no socket and no clock.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rehearsal/checker/match_facts.h"
#include "rehearsal/report/counters.h"
#include "util/json.h"

namespace touchline::rehearsal {

struct totals_reading {
  node_index node = 0;
  millis sent_ms = 0;
  millis received_ms = 0;
  std::uint64_t total = 0;
  millis complete_as_of_ms = 0;
  std::map<std::string, std::uint64_t> sponsors;
  std::map<std::string, std::map<std::string, std::uint64_t>> ads;  // by creative and event
  std::optional<std::uint64_t> delivered;  // and not acknowledged, with the sponsor in the picture
};

/// Fills in what the body says. False if it is malformed.
bool read_totals(std::string_view body, totals_reading& reading);

/// The ads' events that viewers acknowledged, as the totals list them.
util::json ads_acknowledged(const match_facts& facts, const counters& results);

class impression_audit {
 public:
  /// Clocks may disagree by `slack_ms`.
  impression_audit(const name_table& names, const match_facts& facts, counters& results, millis slack_ms)
      : names_(names), facts_(facts), results_(results), slack_ms_(slack_ms) {}

  void take(totals_reading reading);
  /// A healthy node could not tell, or did not answer.
  void take_silence(millis at_ms);
  /// Once every viewer has left and been counted. If some workers' last records are missing, viewers may have
  /// acknowledged more than is known, so a total can only be found too low.
  void conclude(bool has_all_records = true);
  /// `body` is a node's answer about that session.
  void check_session(const wire::session_record& acknowledged, std::string_view body);

  [[nodiscard]] const totals_reading* latest() const {
    return readings_.empty() ? nullptr : &readings_.back();
  }
  [[nodiscard]] millis lag_max_ms() const { return lag_max_ms_; }
  [[nodiscard]] std::size_t sessions_checked() const { return sessions_checked_; }

 private:
  void take_lag(millis at_ms, millis complete_as_of_ms, std::string_view where);
  void check_bounds(const totals_reading& reading, const std::vector<std::uint64_t>& acknowledged,
                    const std::vector<std::uint64_t>& confirmed, bool has_all_records);
  void check_last();
  void check_ads();
  void check_delivered();
  void report_violation(const std::string& detail);
  [[nodiscard]] std::string describe(const totals_reading& reading) const;

  const name_table& names_;
  const match_facts& facts_;
  counters& results_;
  millis slack_ms_;
  std::vector<totals_reading> readings_;  // only the last keeps its sponsors
  std::map<node_index, std::size_t> last_at_node_;
  millis lag_max_ms_ = 0;
  std::size_t sessions_checked_ = 0;
};

}  // namespace touchline::rehearsal
