// Reads and writes the archive without blocking the loop. Every blob is checked against its hash as it is
// read. A match's head in etcd names its index, the index names its pages, and the pages name their blobs.
#pragma once

#include "feed/archive/archive_link.h"
#include "origin/archive/disk_shelf.h"
#include "origin/archive/page_finder.h"
#include "origin/metadata/metadata_cache.h"
#include "rpc/fetch_window.h"
#include "util/lru_cache.h"

namespace touchline::origin {

struct archive_context {
  util::scheduler& clock;
  const cluster::map_view& view;
  metadata_cache& feed;
  local_blob_store& live;
  feed::archive_link& link;
  std::shared_ptr<const disk_shelf> disk;
  std::shared_ptr<const shelf> bucket;  // null if there is none
  offload readers;                      // each may run several jobs at once
  offload writers;
  offload uploaders;  // for the bucket, so that the disk never waits for it
};

/// The index of a match whose archive has begun.
inline archive::item index_of(const video_head& head) {
  return archive::item_at(head.info().id(), archive::page_of(head.archive().next() - 1),
                          head.archive().index_hash());
}

/// The pages that a stored decision has given up. Nothing else is ever deleted.
struct discarded_pages {
  explicit discarded_pages(const video_head& head)
      : first(head.info().deleted() ? 0 : archive::page_of(head.archive().began())),
        end(head.info().deleted() ? all_pages : archive::page_of(head.archive().first())) {}

  [[nodiscard]] bool contains(page_number page) const { return page >= first && page < end; }

  page_number first;
  page_number end;
};

enum class place : std::uint8_t { disk, bucket };

/// Files that one page's folder must have.
struct page_order {
  place to = place::disk;
  archive::item page;
  std::set<std::string> hashes;  // to be fetched from wherever they are
  std::vector<blob> given;
  std::set<std::string> doubted;  // these are read back, where for the others a listing is enough
  bool doubts_all = false;
};

struct order_result {
  std::set<std::string> lacking;
  lack why = lack::none;
  std::string error;
  bool was_whole = false;  // before the order

  /// Empty if all is stored that ever can be.
  [[nodiscard]] std::string failure() const { return why > lack::lost ? error : ""; }
};

/// Every callback may run before its function returns.
class archive_store {
 public:
  using read_callback = feed::archive_link::callback;
  using search_callback = replicated_blob_store::search_callback;
  using write_callback = local_blob_store::write_callback;
  using order_callback = std::function<void(const order_result&)>;
  using shared_index = std::shared_ptr<const archive::index>;
  using doubt_handler = std::function<void(place, const archive::item&)>;

  explicit archive_store(const archive_context& context);

  /// As an edge or a backup asks: it is found, failed or absent.
  void read(const archive::item& wanted, const read_callback& done);
  /// From wherever it is: this disk, the bucket or another origin.
  void search(const archive::item& blob, const search_callback& done);
  /// It is found, lacking, or failed if the shelf would not say. With no hash, the page's own file is looked
  /// for, by reading its whole folder.
  void read_copy(place from, const archive::item& blob, const read_callback& done);
  /// The same, from this origin's live store or its disk.
  void read_own_copy(const archive::item& blob, const read_callback& done);
  /// Null if it cannot be had. It may still list pages that the head has discarded.
  void read_index(const video_head& head, const std::function<void(const shared_index&)>& done);

  /// Stores those of the files that are not there. Each is tried, whatever becomes of the others, unless the
  /// shelf itself refuses.
  void fill(page_order order, order_callback done);
  /// Stores a page on this disk, with its index and every blob that it names, bar those that are lost.
  void deposit(const archive::deposit& given, const write_callback& done);
  /// Deletes the head's discarded pages.
  void discard(place from, const video_head& head, write_callback done);

  /// Runs when a read finds no intact copy there, and when a page has been written that is discarded.
  void on_doubt(doubt_handler handler) { on_doubt_ = std::move(handler); }

 private:
  using page_key = std::tuple<place, match_id, page_number>;
  struct page_write {
    page_order order;
    order_callback done;
    rpc::fetch_window window;
    order_result result;
    std::vector<std::string> untried;
  };

  [[nodiscard]] const video_head& head_of(match_id match) const;
  [[nodiscard]] archive::item with_folder(archive::item blob) const;
  [[nodiscard]] std::shared_ptr<const shelf> shelf_at(place where) const;
  [[nodiscard]] const offload& writers_to(place where) const;
  void read_page(const video_head& head, const archive::item& wanted, const read_callback& done);
  void read_entry(match_id match, const archive::index_entry& entry, const read_callback& done);
  void search_elsewhere(const archive::item& blob, const search_callback& done);
  void read_from_others(const archive::item& blob, lack least, const search_callback& done);
  void write_more(const page_key& key);
  void write_one(const page_key& key, const archive::item& blob, const shared_bytes& bytes, lack why);
  void on_written(const page_key& key, const std::string& hash, lack why, const std::string& error);

  const archive_context& context_;
  util::lru_cache<std::string, shared_index> indexes_;  // by hash
  std::map<page_key, page_write> writes_;
  std::shared_ptr<page_finder> finder_ = std::make_shared<page_finder>();
  doubt_handler on_doubt_;
  prometheus::Counter& damaged_files_ =
      util::counter("touchline_archive_damaged_files_total", "Archived files that failed their hash");
};

}  // namespace touchline::origin
