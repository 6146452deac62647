// The workers of one match: splits its audience among them, passes on updates, and adds up what they send.
// A report that is repeated counts once.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "io/loop.h"
#include "rehearsal/checker/match_facts.h"
#include "rehearsal/checker/overlay_register.h"

namespace touchline::rehearsal {

/// The newest that all the workers have said.
struct audience_now {
  std::uint64_t viewers = 0;
  std::vector<std::uint32_t> by_node;
  std::vector<std::uint32_t> by_site;
  double cpu_s = 0;
  millis clock_error_ms = 0;
  millis server_clock_error_ms = 0;
};

class worker_registry {
 public:
  /// `plan` lacks what differs by worker.
  worker_registry(io::loop& owner, std::size_t workers, wire::plan plan, const name_table& names,
                  counters& results);

  void handle_report(wire::report& report, wire::reply& reply);
  void broadcast(wire::update update);
  /// All that has been broadcast.
  [[nodiscard]] const match_facts& facts() const { return facts_; }

  [[nodiscard]] std::size_t expected() const { return expected_; }
  [[nodiscard]] std::size_t workers_at(wire::stage stage) const;
  /// Those that have been silent for too long, and were not done.
  [[nodiscard]] std::size_t workers_lost() const;
  /// Those that are not done, in words: how many, and the first few hosts. Empty if all are.
  [[nodiscard]] std::string unfinished() const;
  /// Why the rehearsal cannot go on with these workers, or empty text.
  [[nodiscard]] const std::string& problem() const { return problem_; }
  [[nodiscard]] audience_now audience() const;
  [[nodiscard]] const overlay_register& overlays() const { return overlays_; }
  [[nodiscard]] const std::vector<wire::session_record>& sessions() const { return sessions_; }

 private:
  struct member {
    wire::report latest;  // without what has been added up
    wire::plan plan;
    millis last_report_ms = 0;
  };

  [[nodiscard]] bool is_lost(const member& worker) const;
  void merge_report(wire::report& report, wire::reply& reply);
  void assign_viewers();

  io::loop& loop_;
  std::size_t expected_;
  wire::plan plan_;
  const name_table& names_;
  counters& results_;
  overlay_register overlays_;
  match_facts facts_;
  std::vector<wire::update> updates_;
  std::map<std::uint64_t, member> members_;
  std::vector<wire::session_record> sessions_;
  std::string problem_;
};

}  // namespace touchline::rehearsal
