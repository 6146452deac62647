// All that is reported to one sponsor of one match. It names no other sponsor, and no member.
#pragma once

#include "ctl/cluster_file.h"
#include "ctl/table.h"
#include "model/types.h"
#include "reporting/audience_tally.h"

namespace touchline::reporting {

struct stretch {
  double from_s = 0;
  double screens = 0;  // that showed the sponsor, on average
};

struct sponsor_report {
  std::string match;
  match_id id = 0;  // origins up to 0.6.0 do not give it
  std::string sponsor;
  audience_tally audience;
  std::vector<stretch> stretches;
  millis complete_as_of_ms = 0;
  bool is_final = false;
  bool counts_deliveries = false;
  bool deliveries_incomplete = false;
};

/// Throws if the match has no such sponsor, or if the sessions do not add up to a final bill.
sponsor_report read_report(const ctl::cluster_file& origins, const std::string& match,
                           const std::string& sponsor);

/// The rows of each division in turn. The empty one is the total.
ctl::table report_table(const sponsor_report& report, const std::vector<std::vector<dimension>>& divisions);

}  // namespace touchline::reporting
