// How far a partition has come with its match's final bill (totals/bill_writer.h).
// A partition that has this mark takes no more receipts.
#pragma once

#include <cstdint>

namespace touchline::sessions {

struct bill_mark {
  bool closed = false;            // somebody has begun a bill
  std::uint32_t bill = 0;         // the latest whose part in this shard has been added up, or 0
  std::uint64_t impressions = 0;  // in that part

  [[nodiscard]] bill_mark with(const bill_mark& other) const {
    const bill_mark& latest = other.bill > bill ? other : *this;
    return {closed || other.closed, latest.bill, latest.impressions};
  }
  bool operator==(const bill_mark&) const = default;
};

}  // namespace touchline::sessions
