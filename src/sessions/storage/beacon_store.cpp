#include "sessions/storage/beacon_store.h"

namespace touchline::sessions {
namespace {

using action = store::edit::action;

/// Impressions wait behind these, so a disk that is slow or failing goes without.
constexpr std::size_t max_backlog_bytes = std::size_t{4} << 20;

std::string key_of(const wire::ad_beacons& named) {
  return disk_keys::make(disk_keys::beacons, named.match(), named.break_number(), named.session(),
                         named.hash());
}

}  // namespace

void beacon_store::put(const wire::ad_beacons& copy) {
  std::uint32_t& oldest = oldest_break_.try_emplace(copy.match(), copy.break_number()).first->second;
  for (; oldest + 1 < copy.break_number(); ++oldest) {
    wal_.edit({action::erase_prefix, disk_keys::make(disk_keys::beacons, copy.match(), oldest)});
  }
  if (wal_.backlog_bytes() < max_backlog_bytes) {
    wal_.edit({action::put, key_of(copy), copy.contents()});
  }
}

void beacon_store::get(const wire::ad_beacons& named, std::function<void(std::string)> done) {
  disk_.read(key_of(named), store::fetch::values,
             [this, done = std::move(done)](const store::outcome& result, std::vector<store::item> found) {
               done(wal_.check(result) && !found.empty() ? std::move(found.front().value) : "");
             });
}

void beacon_store::erase_matches(const std::function<bool(match_id)>& is_over) {
  std::erase_if(oldest_break_, [&](const auto& each) {
    const bool over = is_over(each.first);
    if (over) {
      wal_.edit({action::erase_prefix, disk_keys::make(disk_keys::beacons, each.first)});
    }
    return over;
  });
}

void beacon_store::load() {
  disk_.read({disk_keys::beacons}, store::fetch::keys,
             [this](const store::outcome& result, const std::vector<store::item>& found) {
               wal_.check(result);
               for (const store::item& each : found) {
                 oldest_break_.try_emplace(
                     disk_keys::number_at<match_id>(each.key, 1),
                     disk_keys::number_at<std::uint32_t>(each.key, 1 + sizeof(match_id)));
               }
             });
}

}  // namespace touchline::sessions
