#include "sessions/storage/disk_image.h"

namespace touchline::sessions {
namespace {

using items = std::vector<store::item>;

/// Lives for as long as one of its reads is under way.
class image_reader : public std::enable_shared_from_this<image_reader> {
 public:
  image_reader(store::disk& disk, std::function<void(const store::outcome&, disk_image)> done)
      : disk_(disk), done_(std::move(done)) {}

  void start() { read({disk_keys::entry}, store::fetch::values, &image_reader::take_entries); }

 private:
  void read(std::string prefix, store::fetch wanted, void (image_reader::*next)(items&&)) {
    disk_.read(std::move(prefix), wanted,
               [self = shared_from_this(), next](const store::outcome& result, items&& found) {
                 if (result.state == store::health::good) {
                   std::invoke(next, *self, std::move(found));
                 } else {
                   self->done_(result, {});
                 }
               });
  }

  void take_entries(items&& found) {
    for (const store::item& each : found) {
      image_.entries[disk_keys::number_at<shard_id>(each.key, 1)].ParseFromString(each.value);
    }
    read({disk_keys::emptied}, store::fetch::keys, &image_reader::take_emptied);
  }

  void take_emptied(items&& found) {
    for (const store::item& each : found) {
      image_.emptied.insert(disk_keys::number_at<shard_id>(each.key, 1));
    }
    read(store::damage_key, store::fetch::keys, &image_reader::take_damage);
  }

  void take_damage(items&& found) {
    image_.damaged = !found.empty();
    read({disk_keys::opened}, store::fetch::values, &image_reader::take_stamp);
  }

  void take_stamp(items&& found) {
    for (store::item& each : found) {
      (each.key.size() == 1 ? image_.stamp : image_.stamp_gaps) = std::move(each.value);
    }
    read({disk_keys::log}, store::fetch::values, &image_reader::take_log);
  }

  void take_log(items&& found) {
    for (store::item& each : found) {
      image_.next_log_serial = disk_keys::number_at<std::uint64_t>(each.key, 1) + 1;
      image_.log_bytes += each.value.size();
      image_.open_partitions[disk_keys::partition_of(each.key)].push_back(std::move(each.value));
    }
    read({disk_keys::summary}, store::fetch::values, &image_reader::take_summaries);
  }

  void take_summaries(items&& found) {
    for (const store::item& each : found) {
      summaries_[disk_keys::partition_of(each.key)].ParseFromString(each.value);
    }
    read({disk_keys::snapshot}, store::fetch::keys, &image_reader::take_snapshot_keys);
  }

  /// Damage may have taken a summary or its snapshot. It is the snapshot that counts.
  void take_snapshot_keys(items&& found) {
    for (store::item& each : found) {
      const partition_id name = disk_keys::partition_of(each.key);
      if (summaries_.contains(name) && !image_.open_partitions.contains(name)) {
        image_.closed_partitions[name] = std::move(summaries_[name]);
      } else {
        wanted_snapshots_.push_back(std::move(each.key));
      }
    }
    take_snapshot({});
  }

  void take_snapshot(items&& found) {
    for (store::item& each : found) {
      auto& records = image_.open_partitions[disk_keys::partition_of(each.key)];
      records.insert(records.begin(), std::move(each.value));
    }
    if (wanted_snapshots_.empty()) {
      done_({}, std::move(image_));
      return;
    }
    std::string key = std::move(wanted_snapshots_.back());
    wanted_snapshots_.pop_back();
    read(std::move(key), store::fetch::values, &image_reader::take_snapshot);
  }

  store::disk& disk_;
  std::function<void(const store::outcome&, disk_image)> done_;
  disk_image image_;
  std::map<partition_id, wire::summary> summaries_;
  std::vector<std::string> wanted_snapshots_;
};

}  // namespace

void read_image(store::disk& disk, std::function<void(const store::outcome&, disk_image)> done) {
  std::make_shared<image_reader>(disk, std::move(done))->start();
}

}  // namespace touchline::sessions
