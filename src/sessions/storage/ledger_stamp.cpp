#include "sessions/storage/ledger_stamp.h"

#include <algorithm>
#include <utility>

#include "sessions/storage/disk_keys.h"

namespace touchline::sessions {
namespace {

constexpr std::size_t max_gaps = 4;

}  // namespace

store::edit ledger_stamp::load(std::string_view stored) {
  const auto number = [&](std::size_t index) {
    return disk_keys::number_at<std::uint64_t>(stored, 1 + index * sizeof newest_);
  };
  if (!loaded_) {
    loaded_ = number(0);
    for (std::size_t index = 1; number(index) != 0; index += 2) {
      gaps_.push_back({number(index), number(index + 1)});
    }
  }
  newest_ = std::max(newest_, number(0));
  return {store::edit::action::put, disk_keys::make(disk_keys::opened), value()};
}

void ledger_stamp::raise() {
  if (!compared_) {
    return;
  }
  ++newest_;
  wal_.log(disk_keys::make(disk_keys::opened), value());
  wal_.when_flushed(false, [this, stamp = newest_, gaps = gaps_] {
    if (stamp > flushed_) {
      flushed_ = stamp;
      flushed_gaps_ = gaps;
    }
  });
}

bool ledger_stamp::compare(std::uint64_t witnessed, millis wall_ms) {
  const bool is_unknown = witnessed > newest_ || std::ranges::any_of(gaps_, [&](const stamp_gap& gap) {
                            return gap.holds(witnessed);
                          });
  const bool is_first = !std::exchange(compared_, true);
  if (!is_first && !is_unknown) {
    return false;
  }
  const std::uint64_t last = newest_;
  newest_ = std::max({newest_, witnessed, static_cast<std::uint64_t>(std::max<millis>(wall_ms, 0)) * 1000});
  if (is_unknown) {
    gaps_.clear();  // the disk is refilled, so a second witness must not raise a second alarm
  } else if (last > 0) {
    gaps_.push_back({last, newest_ + 1});
  }
  if (gaps_.size() > max_gaps) {
    gaps_.erase(gaps_.begin());
  }
  raise();
  return is_unknown && loaded_ > 0;
}

std::string ledger_stamp::value() const {
  std::string row = disk_keys::make(disk_keys::opened, newest_);
  for (const stamp_gap& gap : gaps_) {
    row += disk_keys::make(disk_keys::opened, gap.after, gap.before).substr(1);
  }
  return row;
}

}  // namespace touchline::sessions
