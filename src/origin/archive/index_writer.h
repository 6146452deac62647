// Changes what a match's head says of its archive. An index is stored before the head names it, and a
// compare-and-set settles a race: the loser's change is dropped, with no error, and it starts again.
#pragma once

#include "origin/archive/archive_store.h"
#include "origin/ingest/queue/publish_queue.h"

namespace touchline::origin {

/// Drops the pages that viewers may no longer go back to. The newest stays, since the index lies with it.
archive::index trimmed(archive::index index, const video_head& head);

class index_writer {
 public:
  using callback = archive_store::write_callback;

  index_writer(const archive_context& context, archive_store& store, publish_queue& requests)
      : context_(context), store_(store), requests_(requests) {}

  /// A majority of the origins must flush the index, and with it the newest page, if that has bytes.
  void commit_on_disks(const video_head& before, const archive::index& index, const blob& page,
                       const callback& done);
  /// The bucket must take the index. The disks are offered it too, so that they can do without the bucket.
  void commit_in_bucket(const video_head& before, const archive::index& index, const callback& done);
  /// Discards the pages that trimmed() drops from the head's index. It needs no room anywhere.
  void trim(const video_head& before, const archive::index& index);

 private:
  void secure(archive::deposit given, const callback& done);
  void replace_state(const video_head& before, const archive_state& after, const callback& done);

  const archive_context& context_;
  archive_store& store_;
  publish_queue& requests_;
};

}  // namespace touchline::origin
