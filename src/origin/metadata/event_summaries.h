// A match's batches of events are erased once segments show them. A summary of each event but tracking is
// kept until the match is retired, to number named events by, and to be read back.
#pragma once

#include <vector>

#include "origin/records.pb.h"
#include "overlay/input/event_register.h"

namespace touchline::origin {

/// Each record names the one before it, so this holds a prefix of them whatever order they come in.
class event_summaries {
 public:
  void absorb(std::uint64_t follows, const summary_list& record) {
    if (follows != through()) {
      return;
    }
    for (const event_summary& each : record.events()) {
      names_.add(all_.emplace_back(each).text());
    }
  }

  /// The `seq` of the last.
  [[nodiscard]] std::uint64_t through() const { return all_.empty() ? 0 : all_.back().seq(); }
  [[nodiscard]] const std::vector<event_summary>& all() const { return all_; }
  [[nodiscard]] const overlay::event_register& names() const { return names_; }

 private:
  std::vector<event_summary> all_;
  overlay::event_register names_;
};

}  // namespace touchline::origin
