// Makes an index again from the pages themselves, once every copy of it is lost. It gives up unless each page
// is either found or known to be lost, and a lost one keeps its entry, so a rebuild discards nothing.
#pragma once

#include "origin/archive/index_writer.h"
#include "origin/archive/match_turns.h"

namespace touchline::origin {

class index_rebuilder {
 public:
  index_rebuilder(const archive_context& context, archive_store& store, index_writer& indexes);

  /// Call it for as long as the head's index seems lost.
  void rebuild(const video_head& head);

 private:
  using draft = std::shared_ptr<archive::index>;

  void add_next(const video_head& head, const draft& index);

  const archive_context& context_;
  archive_store& store_;
  index_writer& indexes_;
  match_turns turns_;
};

}  // namespace touchline::origin
