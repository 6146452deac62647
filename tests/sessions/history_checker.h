// Remembers what viewers sent and were told, and judges every later answer by the promises alone.
// Times are the simulation's true time.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/types.h"
#include "sessions/session_store.h"

namespace touchline::testing {

class history_checker {
 public:
  /// Each change of a session must have a choice of its own.
  void change_sent(const session_claims& session, combination choice,
                   std::optional<sessions::attempt_id> attempt, millis now_ms);
  /// From now on the change must lose to any that starts: it has been answered, or has passed its deadline.
  void change_over(const session_claims& session, combination choice, millis now_ms);
  void change_confirmed(const session_claims& session, const sessions::preferences& chosen, millis started_ms,
                        millis now_ms);
  /// The preferences must be at least those confirmed before `since_ms`.
  void preferences_seen(const session_claims& session, const sessions::preferences& seen, millis since_ms,
                        std::string_view where);

  void ack_sent(const session_claims& session, const impression& seen);
  /// Without a version, it is not known which of the receipts for that segment was confirmed.
  void ack_confirmed(const session_claims& session, segment_number segment,
                     std::optional<std::uint64_t> version, millis now_ms);
  void runs_seen(const session_claims& session, const std::vector<sessions::impression_run>& runs,
                 millis since_ms);
  void totals_seen(match_id match, const std::vector<std::uint64_t>& by_sponsor, millis as_of_ms);

  /// What the totals must be once everything sent has been confirmed.
  [[nodiscard]] std::vector<std::uint64_t> exact_totals(match_id match) const;

  void report_violation(std::string violation);
  [[nodiscard]] const std::vector<std::string>& violations() const { return violations_; }

 private:
  struct acknowledged {
    std::map<std::uint64_t, std::uint16_t> sponsors;  // by version
    std::optional<millis> confirmed_ms;
    std::map<std::uint64_t, millis> confirmed_versions;
  };
  struct change {
    std::optional<sessions::attempt_id> attempt;
    millis sent_ms = 0;
    std::optional<millis> over_ms;
    std::optional<std::uint64_t> version;  // once it has been seen
    bool confirmed = false;

    [[nodiscard]] bool must_lose_to(const change& other) const;
  };
  struct history {
    std::map<combination, change> changes;
    match_id match = 0;
    std::vector<std::pair<millis, std::uint64_t>> confirmed;
    std::map<std::uint64_t, combination> choices;
    std::map<segment_number, acknowledged> acks;
  };

  void check_order(const history& past, const change& checked);
  history& of(const session_claims& session);
  static std::uint64_t confirmed_before(const history& past, millis when_ms);
  static bool may_count_under(const acknowledged& ack, std::uint16_t sponsor, millis since_ms);

  std::map<session_id, history> sessions_;
  std::vector<std::string> violations_;
};

constexpr std::uint16_t sim_sponsors = 4;

}  // namespace touchline::testing
