#include "sessions/storage/ledger_stamp.h"

#include <algorithm>
#include <utility>

#include "sessions/storage/disk_keys.h"
#include "util/bytes.h"

namespace touchline::sessions {
namespace {

/// More than there are origins.
constexpr std::size_t max_checked = 16;
/// More than a process commits.
constexpr std::uint64_t min_blind_skip = std::uint64_t{1} << 32;

/// Where a start skips to. If the clock is behind the disk, two histories must still not skip alike.
std::uint64_t skipped_from(std::uint64_t stamp, millis wall_ms) {
  const std::uint64_t wall_us = static_cast<std::uint64_t>(std::max<millis>(wall_ms, 0)) * 1000;
  return wall_us > stamp ? wall_us
                         : stamp + min_blind_skip + (util::stable_hash(wall_us, stamp) % min_blind_skip);
}

}  // namespace

std::vector<store::edit> ledger_stamp::load(std::string_view stamp_row, std::string_view gaps_row) {
  const auto stored = disk_keys::number_at<std::uint64_t>(stamp_row, 1);
  newest_ = std::max(newest_, stored);
  if (!loaded_) {
    loaded_ = stored;
    if (stored == 0) {
      gaps_row = {};  // 0.6.0 blanks the stamp and leaves the gaps, whose end is not the disk's last stamp
    }
    for (; gaps_row.size() >= sizeof(gap); gaps_row.remove_prefix(sizeof(gap))) {
      const gap read{disk_keys::number_at<std::uint64_t>(gaps_row, 0),
                     disk_keys::number_at<std::uint64_t>(gaps_row, sizeof newest_)};
      if (read.after == read.before) {
        relied_on_from_ = read.after;
      } else {
        gaps_.push_back(read);
      }
      newest_ = std::max(newest_, read.before);  // a gap can be flushed without the stamp after it
    }
    started_from_ = newest_;
  }
  return {{store::edit::action::put, disk_keys::make(disk_keys::opened),
           disk_keys::make(disk_keys::opened, newest_)},
          this->gaps_row()};
}

void ledger_stamp::raise() {
  if (!compared_) {
    return;
  }
  wal_.log(disk_keys::make(disk_keys::opened), disk_keys::make(disk_keys::opened, ++newest_));
  wal_.when_flushed(false, [this, stamp = newest_] { flushed_ = std::max(flushed_, stamp); });
}

bool ledger_stamp::compare(std::uint64_t witnessed, millis wall_ms) {
  const bool is_unknown = witnessed > newest_ || gap_around(witnessed) != nullptr;
  note_checked(witnessed);
  const bool is_first = !std::exchange(compared_, true);
  if (!is_first && !is_unknown) {
    return false;
  }
  const std::uint64_t last = newest_;
  newest_ = skipped_from(std::max(newest_, witnessed), wall_ms);
  first_own_ = newest_ + 1;
  if (is_unknown) {
    gaps_.clear();  // the disk is refilled, so a second witness must not raise a second alarm
  } else if (last > 0) {
    gaps_.push_back({last, first_own_});
  }
  wal_.edit(gaps_row());
  raise();
  return is_unknown && loaded_ > 0;
}

void ledger_stamp::note_relied_on() {
  if (std::exchange(relied_on_from_, started_from_) != started_from_) {
    wal_.edit(gaps_row());
  }
}

bool ledger_stamp::was_relied_on_without(std::uint64_t witnessed) const {
  const gap* skipped = gap_around(witnessed);
  return relied_on_from_ >= (skipped != nullptr ? skipped->after : started_from_);
}

const ledger_stamp::gap* ledger_stamp::gap_around(std::uint64_t stamp) const {
  const auto found = std::ranges::find_if(
      gaps_, [stamp](const gap& each) { return each.after < stamp && stamp < each.before; });
  return found != gaps_.end() ? &*found : nullptr;
}

void ledger_stamp::note_checked(std::uint64_t witnessed) {
  std::erase(checked_, witnessed);
  checked_.push_back(witnessed);
  if (checked_.size() > max_checked) {
    checked_.erase(checked_.begin());
  }
}

store::edit ledger_stamp::gaps_row() const {
  std::string row;
  const auto append = [&row](const gap& each) {
    row += disk_keys::make(disk_keys::opened, each.after, each.before).substr(1);
  };
  std::ranges::for_each(gaps_, append);
  if (relied_on_from_ != 0) {
    append({relied_on_from_, relied_on_from_});
  }
  return {store::edit::action::put, disk_keys::make(disk_keys::opened, disk_keys::gaps), std::move(row)};
}

}  // namespace touchline::sessions
