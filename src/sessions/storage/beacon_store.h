// A replica's copies of ad decisions' beacons. They lie on the ledger's disk, but in no record, so no lease,
// repair or handover carries them. Those of a match's last two breaks are kept, until it takes no more
// receipts.
#pragma once

#include <map>

#include "sessions/sessions.pb.h"
#include "sessions/storage/disk_keys.h"
#include "sessions/storage/write_ahead_log.h"

namespace touchline::sessions {

class beacon_store {
 public:
  beacon_store(store::disk& disk, write_ahead_log& wal) : disk_(disk), wal_(wal) {}

  void put(const wire::ad_beacons& copy);
  /// Gives nothing if it has no such copy.
  void get(const wire::ad_beacons& named, std::function<void(std::string)> done);
  void erase_matches(const std::function<bool(match_id)>& is_over);
  /// Finds out which matches an earlier process left copies of.
  void load();

 private:
  store::disk& disk_;
  write_ahead_log& wal_;
  std::map<match_id, std::uint32_t> oldest_break_;
};

}  // namespace touchline::sessions
