// Compares one shelf with what the matches' heads name, without end, and mends each difference.
//
// - Each index, each page and each match's discarded pages is a task of its own, so none waits for another
//   that fails. One runs at a time.
// - Nothing is remembered as done. Every task comes round again, and at once if a read raises a doubt.
// - A page on the disk counts only once this process has read all of it back. A bucket checks each object's
//   hash as it takes it, so there a listing is enough.
#pragma once

#include "origin/archive/archive_store.h"

namespace touchline::origin {

struct shelf_state {
  lack_counts pages;        // an index or a head that has not been read counts as a page
  std::size_t unread = 0;   // pages whose files are there, and have yet to be read back
  std::size_t overdue = 0;  // pages that were found short a while ago, and can still be mended
  std::string cause;        // of one of those
  std::set<match_id> with_losses;
  std::set<match_id> in_unknown_bucket;  // they have pages in a bucket, and this origin has none
};

class shelf_repair {
 public:
  shelf_repair(const archive_context& context, archive_store& store, place where);

  [[nodiscard]] shelf_state state() const;
  void doubt(const archive::item& blob);

 private:
  enum class job : std::uint8_t { discard, index, page };
  using task_key = std::tuple<job, match_id, page_number>;
  using agenda = std::set<std::pair<millis, task_key>>;
  struct task {
    std::string hash;  // of the index or the page
    lack why = lack::pending;
    std::string error;
    std::optional<millis> short_since_ms;
    std::set<std::string> doubted;
    bool read_back = false;
    bool keeps_folder = false;  // on the disk, for the index, though the page is in the bucket
    millis due_ms = 0;
    millis read_due_ms = 0;
  };
  /// As the tasks last took them from a head: its index, the end of its discarded pages, and whether its
  /// folder is shared.
  using head_mark = std::tuple<std::string, page_number, bool>;

  static head_mark mark_of(const video_head& head);
  [[nodiscard]] const video_head& head_of(const task_key& key) const;
  void follow(const video_head& head);
  void follow(const video_head& head, const archive::index& index);
  task& plan(const task_key& key, millis due_ms);
  void plan_reading(const task_key& key, millis due_ms);
  void drop_if(job kind, match_id match, const std::function<bool(page_number)>& is_gone);
  void doubt_all();

  void step();
  void check_index(const task_key& key, const archive_store::order_callback& done);
  void check_page(const task_key& key, bool reads_back, const archive_store::order_callback& done);
  void free_disk(const page_order& moved);
  void conclude(const task_key& key, bool read_back, const order_result& result);

  const archive_context& context_;
  archive_store& store_;
  place place_;
  std::map<match_id, head_mark> followed_;
  std::set<match_id> in_unknown_bucket_;
  std::map<task_key, task> tasks_;
  agenda checks_;
  agenda readings_;
  millis rest_until_ms_ = 0;  // readings leave the disk alone for half of the time
  bool busy_ = false;
  util::timer ticker_;
  util::timer next_step_;
};

}  // namespace touchline::origin
