// Moves pages from the origins' disks to the bucket, oldest first. They are safe meanwhile, so a bucket that
// is slow, down or wrongly named costs room on the disks, and no video.
#pragma once

#include "origin/archive/index_writer.h"
#include "origin/archive/match_turns.h"

namespace touchline::origin {

/// A bucket is sent a minute of video, where a disk has it already.
constexpr millis bucket_turn_ms = 20'000;

/// Stores a page in the bucket, with every blob that it names, bar those that are lost.
void upload_page(archive_store& store, const blob& page, const archive_store::write_callback& done);
archive::index moved_to_bucket(archive::index index, page_number page);

class bucket_mover {
 public:
  /// It does nothing if there is no bucket.
  bucket_mover(const archive_context& context, archive_store& store, index_writer& indexes);

  /// Why the bucket cannot be used. It is tried between matches too, so that a wrong key is seen in time.
  [[nodiscard]] std::string lasting_error() const;

 private:
  struct backlog {
    std::string index_hash;  // from which the rest was read
    std::size_t pages = 0;
    archive::item oldest;
    bool reading = false;
  };

  void probe();
  void check_matches();
  void read_backlog(const video_head& head);
  void move(const archive::item& page, const archive_store::write_callback& done);
  void commit(const archive::item& page, const archive_store::write_callback& done);

  const archive_context& context_;
  archive_store& store_;
  index_writer& indexes_;
  match_turns turns_;
  std::map<match_id, backlog> backlogs_;
  std::string probe_error_;
  util::timer timer_;
  util::timer next_probe_;
  prometheus::Gauge& unmoved_ =
      util::gauge("touchline_archive_unmoved_pages", "Pages that wait on the origins' disks for the bucket");
};

}  // namespace touchline::origin
