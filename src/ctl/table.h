// Rows of figures for people and for spreadsheets. Text from outside stays text in both.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "util/json.h"

namespace touchline::ctl {

struct table {
  std::vector<std::string> heading;
  std::vector<std::vector<util::json>> rows;  // text, numbers, or null for a figure that is unknown

  /// Aligned columns. Control characters become '?', so that no name can steer a terminal.
  [[nodiscard]] std::string to_text() const;
  /// RFC 4180. Text that a spreadsheet would run as a formula gets an apostrophe before it.
  [[nodiscard]] std::string to_csv() const;
};

/// What `touchline status` shows of GET /v1/status: a row a site, then the whole network.
table status_table(const util::json& status);
/// The same of GET /v1/status/machines: a row a machine.
table machine_table(const util::json& listed);
/// What `touchline impressions` shows of a match's totals.
table sponsor_table(const util::json& totals);
table stretch_table(const util::json& totals);
/// A row a run, for one page of the export. All of an export's pages must have the same columns.
table session_table(const util::json& page, bool has_ads);
/// The rows of one of those. If the match bills deliveries, theirs follow, and a last column gives each
/// basis.
table on_each_basis(const util::json& answer, const std::function<table(const util::json&)>& rows_of);
/// Adds to each row the match that it is for, the time to which it is complete, and whether it is final.
table with_bill_columns(table rows, const util::json& totals);

}  // namespace touchline::ctl
