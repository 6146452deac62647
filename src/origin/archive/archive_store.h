// Reads and writes the archive without blocking the loop. Every blob is checked against its hash as it is
// read. A match's head in etcd names its index, the index names its pages, and the pages name their blobs.
#pragma once

#include "feed/archive/archive_link.h"
#include "origin/archive/disk_shelf.h"
#include "origin/metadata/metadata_cache.h"
#include "util/lru_cache.h"

namespace touchline::origin {

struct archive_context {
  util::scheduler& clock;
  const cluster::map_view& view;
  metadata_cache& feed;
  const local_blob_store& live;
  feed::archive_link& link;
  std::shared_ptr<const disk_shelf> disk;
  std::shared_ptr<const shelf> bucket;  // null if there is none
  offload readers;                      // both may run several jobs at once
  offload writers;
};

/// The index of a match whose archive has begun.
inline archive::item index_of(const video_head& head) {
  return archive::item_at(head.info().id(), archive::page_of(head.archive().next() - 1),
                          head.archive().index_hash());
}

/// Every callback may run before its function returns.
class archive_store {
 public:
  using read_callback = feed::archive_link::callback;
  using write_callback = local_blob_store::write_callback;
  using shared_index = std::shared_ptr<const archive::index>;

  explicit archive_store(const archive_context& context);

  /// From wherever it is: this disk, the live store, the bucket or another origin.
  void read(const archive::item& wanted, const read_callback& done);
  /// A damaged copy is deleted.
  void read_own_copy(const archive::item& blob, read_callback done);
  /// Null if it cannot be had.
  void read_index(const video_head& head, const std::function<void(const shared_index&)>& done);

  /// These two store a page, every blob that it names, and an index if it has bytes.
  void write_to_disk(const blob& page, const blob& index, write_callback done);
  void write_to_bucket(const blob& page, const blob& index, write_callback done);

  [[nodiscard]] bool is_writing(match_id match) const {
    return writes_.lower_bound({match, 0}) != writes_.upper_bound({match, all_pages});
  }
  /// Runs when a blob that should be on this disk has proved not to be.
  void on_damage(std::function<void(const archive::item&)> handler) { on_damage_ = std::move(handler); }

 private:
  using page_key = std::pair<match_id, page_number>;
  struct page_write {
    std::shared_ptr<const shelf> to;
    std::map<std::string, shared_bytes> given;  // by hash
    std::vector<std::string> lacking;
    write_callback done;
  };

  void read_page(const video_head& head, const archive::item& wanted, const read_callback& done);
  void read_archived(const archive::item& blob, const read_callback& done);
  void read_from_others(const archive::item& blob, const read_callback& done);
  void write(std::shared_ptr<const shelf> to, const blob& page, const blob& index, write_callback done);
  void write_next(page_key key, const std::string& error);

  const archive_context& context_;
  util::lru_cache<std::string, shared_index> indexes_;  // by hash
  std::map<page_key, page_write> writes_;
  std::function<void(const archive::item&)> on_damage_;
  prometheus::Counter& damaged_files_ =
      util::counter("touchline_archive_damaged_files_total", "Archived files that failed their hash");
};

}  // namespace touchline::origin
